#pragma once

#include <array>
#include <mutex>
#include <shared_mutex>

#include "base/prefetch.h"
#include "runtime/runtime.h"

namespace wakedb {

// A reader-writer lock whose readers on different workers share no cache line, so that it scales
// where every request reads the same state. A writer locks all shards. Shared locking is only for
// fibers, and is not recursive. Like std::mutex, it is never held across a suspension.
class ReadMostlyMutex {
 public:
  void lock() {
    for (Shard& shard : shards_) shard.mutex.lock();
  }
  void unlock() {
    for (Shard& shard : shards_) shard.mutex.unlock();
  }
  void lock_shared() { GetWorkerMutex().lock(); }
  void unlock_shared() { GetWorkerMutex().unlock(); }
  void PrefetchShard() { PrefetchMemory(&GetWorkerMutex(), sizeof(std::mutex)); }

 private:
  struct alignas(64) Shard {
    std::mutex mutex;
  };

  std::mutex& GetWorkerMutex() {
    return shards_[GetRuntime().GetWorkerIndex() % shards_.size()].mutex;
  }

  std::array<Shard, 16> shards_;
};

}  // namespace wakedb
