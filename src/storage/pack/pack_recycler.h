#pragma once

#include <absl/base/thread_annotations.h>

#include <list>
#include <memory>
#include <mutex>

#include "base/time.h"

namespace wakedb {

class WakePacks;

// Limits how fast wake packs grow a node's heap. The first use of memory costs several times as
// much CPU time as receiving a pack, so beyond that rate a new pack takes the memory of packs that
// are not in use. Their databases fetch them again when they need them (journal/wake-pack.md).
// While as many databases sleep as wake, nothing is evicted. Thread-safe.
class PackRecycler {
 public:
  explicit PackRecycler(size_t growth_bytes_per_second);

  // Accounts for `size_bytes` of new data, which may be evicted later by calling `packs`.
  void AddPack(std::weak_ptr<WakePacks> packs, size_t size_bytes);
  // Accounts for data that its owner has freed.
  void ReturnBytes(size_t size_bytes);

 private:
  const double growth_bytes_per_second_;
  const double max_credit_bytes_;

  std::mutex mutex_;
  double credit_bytes_ ABSL_GUARDED_BY(mutex_);
  TimePoint credit_time_ ABSL_GUARDED_BY(mutex_);
  // Oldest first.
  std::list<std::weak_ptr<WakePacks>> candidates_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
