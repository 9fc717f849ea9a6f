#pragma once

// A frame is: payload size (4 bytes), type (1), method (1), stream number (8), checksum (8),
// payload. The checksum covers the payload and the fields before it.

#include <optional>

#include "base/bytes.h"

namespace wakedb {

enum class FrameType : uint8_t {
  kPing,
  kPong,
  kRequest,
  kResponse,
  kError,    // The handler's serialized Error.
  kMessage,  // A chunk of a call, or a message of a channel.
  kCredit,   // The number of bytes that the receiver of messages has consumed.
  kCancel,   // The caller is gone.
  kDrain,    // The caller must send no further request, and close after the last response.
  // Format level 4. More of the payload of this stream's next frame of the type in `method`.
  kPart,
};

inline constexpr size_t kMaxFramePayloadSize = 64 * kMiB;
// Of a frame with its parts. It fits the largest request body and the stored SQL that it expands
// to.
inline constexpr size_t kMaxSplitPayloadSize = 160 * kMiB;

struct Frame {
  FrameType type = FrameType::kPing;
  uint64_t stream_number = 0;
  std::string_view payload;
  // The PeerMethod of a kRequest.
  uint8_t method = 0;

  bool operator==(const Frame&) const = default;
};

// Fails with kLimitExceeded if `payload_size` exceeds `max_size`.
Status ValidatePayloadSize(size_t payload_size, size_t max_size = kMaxFramePayloadSize);

void AppendFrame(std::string& output, const Frame& frame);

// Removes the first frame from `input`, into which its payload points. Returns no frame while it is
// incomplete.
Result<std::optional<Frame>> ParseFrame(std::string_view& input);

}  // namespace wakedb
