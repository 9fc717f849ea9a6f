#pragma once

#include <map>

#include "log/segment_pipeline.h"

namespace wakedb {

// Turns the batches of one stream into objects. Only fibers of one worker may use it.
class SegmentEncoder {
 public:
  explicit SegmentEncoder(size_t max_copy_bytes) : max_copy_bytes_(max_copy_bytes) {}

  // Waits until the calls for the repeated slots have compressed their records.
  SharedBytes EncodeBatch(SegmentBatch batch);

 private:
  // Also drops those below `first_slot`.
  SegmentCopies TakeCopies(SlotNumber first_slot, SlotNumber end_slot);

  const size_t max_copy_bytes_;
  // The segments that no summary slot holds yet.
  std::map<SlotNumber, std::string> pending_copies_;
};

}  // namespace wakedb
