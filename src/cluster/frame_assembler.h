#pragma once

#include "cluster/peer_frame.h"
#include "runtime/memory_budget.h"

namespace wakedb {

// Joins the payload of a frame that was sent after kPart frames. A connection has one such frame in
// progress at a time, and other frames pass it.
class FrameAssembler {
 public:
  bool HasParts() const { return size_bytes_ > 0; }
  // An empty part discards the earlier ones. Fails with kCorrupt.
  Status AddPart(const Frame& part);
  // Whether `frame` has the end of the parts' payload.
  bool IsLastPart(const Frame& frame) const {
    return HasParts() && frame.stream_number == stream_number_ && frame.type == type_;
  }
  // Returns the whole payload, or the refusal of a request that the node has no memory for.
  Result<std::string> TakePayload(const Frame& last_part);

 private:
  void AppendBytes(std::string_view bytes);
  void Reset();

  uint64_t stream_number_ = 0;
  FrameType type_ = FrameType::kRequest;
  // Includes the bytes that were dropped after a refusal.
  size_t size_bytes_ = 0;
  std::string payload_;
  MemoryReservation reservation_;
  Status reservation_status_;
};

}  // namespace wakedb
