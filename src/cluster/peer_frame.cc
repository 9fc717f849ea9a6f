#include "cluster/peer_frame.h"

#include "base/checksum.h"
#include "base/encoding.h"

namespace wakedb {
namespace {

uint64_t ComputeFrameChecksum(std::string_view frame_start, std::string_view payload) {
  constexpr size_t kChecksumOffset = 14;
  return ComputeChecksum(payload, ComputeChecksum(frame_start.substr(0, kChecksumOffset)));
}

}  // namespace

Status ValidatePayloadSize(size_t payload_size, size_t max_size) {
  if (payload_size <= max_size) return {};
  return MakeError(ErrorCode::kLimitExceeded, "peer message of {} bytes exceeds the limit of {}",
                   payload_size, max_size);
}

void AppendFrame(std::string& output, const Frame& frame) {
  const size_t offset = output.size();
  AppendFixed<uint32_t>(output, frame.payload.size());
  AppendFixed(output, std::to_underlying(frame.type));
  AppendFixed(output, frame.method);
  AppendFixed(output, frame.stream_number);
  AppendFixed(output, ComputeFrameChecksum(std::string_view(output).substr(offset), frame.payload));
  output += frame.payload;
}

Result<std::optional<Frame>> ParseFrame(std::string_view& input) {
  ByteReader reader(input);
  const auto payload_size = reader.ReadFixed<uint32_t>();
  RETURN_IF_ERROR(ValidatePayloadSize(payload_size));
  Frame frame;
  frame.type = static_cast<FrameType>(reader.ReadFixed<uint8_t>());
  frame.method = reader.ReadFixed<uint8_t>();
  frame.stream_number = reader.ReadFixed<uint64_t>();
  const auto checksum = reader.ReadFixed<uint64_t>();
  frame.payload = reader.ReadBytes(payload_size);
  if (reader.HasFailed()) return std::nullopt;
  if (checksum != ComputeFrameChecksum(input, frame.payload)) {
    return MakeError(ErrorCode::kCorrupt, "peer frame of {} bytes has a wrong checksum",
                     payload_size);
  }
  input = reader.GetRemaining();
  return frame;
}

}  // namespace wakedb
