#include "cluster/frame_assembler.h"

namespace wakedb {

Status FrameAssembler::AddPart(const Frame& part) {
  if (part.payload.empty()) {
    Reset();
    return {};
  }
  const auto type = static_cast<FrameType>(part.method);
  if ((HasParts() && (part.stream_number != stream_number_ || type != type_)) ||
      size_bytes_ + part.payload.size() > kMaxSplitPayloadSize) {
    return MakeError(ErrorCode::kCorrupt,
                     "unexpected part of stream {} after {} bytes of stream {}", part.stream_number,
                     size_bytes_, stream_number_);
  }
  stream_number_ = part.stream_number;
  type_ = type;
  AppendBytes(part.payload);
  return {};
}

Result<std::string> FrameAssembler::TakePayload(const Frame& last_part) {
  AppendBytes(last_part.payload);
  Result<std::string> payload = std::move(payload_);
  if (!reservation_status_) payload = std::unexpected(reservation_status_.error());
  Reset();
  return payload;
}

void FrameAssembler::AppendBytes(std::string_view bytes) {
  size_bytes_ += bytes.size();
  // For the payload and its handler's copy. Any other frame belongs to work that has started.
  if (type_ == FrameType::kRequest && reservation_status_)
    reservation_status_ = reservation_.GrowTo(2 * size_bytes_);
  if (reservation_status_) {
    payload_ += bytes;
    reservation_.MarkResident(size_bytes_);
  } else {
    std::string().swap(payload_);
    reservation_.ReleaseAll();
  }
}

void FrameAssembler::Reset() {
  size_bytes_ = 0;
  std::string().swap(payload_);
  reservation_.ReleaseAll();
  reservation_status_ = {};
}

}  // namespace wakedb
