#pragma once

#include <atomic>
#include <vector>

#include "base/checksum.h"
#include "base/identifiers.h"

namespace wakedb {

// Tells whether a page or a program has missed before. It forgets a miss after about kSlotCount
// others, and takes one first miss in 65,535 for a repeated one. Thread-safe.
class MissFilter {
 public:
  static constexpr size_t kSlotCount = size_t{1} << 18;

  // Returns whether the miss repeats a recorded one. `key` is a page's number or a program's hash.
  bool RecordMiss(DatabaseId database_id, uint64_t key) {
    const uint64_t hash = ComputeChecksum(SerializeValue(database_id), key);
    // 0 marks an empty slot.
    const auto fingerprint = static_cast<uint16_t>(1 + hash / kSlotCount % UINT16_MAX);
    return slots_[hash % kSlotCount].exchange(fingerprint, std::memory_order_relaxed) ==
           fingerprint;
  }

 private:
  std::vector<std::atomic<uint16_t>> slots_ = std::vector<std::atomic<uint16_t>>(kSlotCount);
};

}  // namespace wakedb
