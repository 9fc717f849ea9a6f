#pragma once

#include <absl/base/thread_annotations.h>

#include <array>
#include <atomic>
#include <map>
#include <mutex>

#include "localstore/object_table.h"

namespace wakedb {

// The counters behind GET /_stats. Thread-safe.
class RequestStatistics {
 public:
  // Failed requests count too. `key` is the prefix for kList.
  void RecordRequest(StoreOperation operation, std::string_view key, uint64_t body_size,
                     bool is_throttled);
  // Subtracts the part of a recorded response body that the connection did not accept.
  void RecordUnsentBytes(std::string_view key, uint64_t size);
  void RecordHandshake() { ++handshake_count_; }
  std::string FormatJson(const ObjectTable::Usage& usage);

 private:
  struct Counters {
    std::array<uint64_t, kStoreOperationCount> request_counts{};
    uint64_t get_bytes = 0;
    uint64_t put_bytes = 0;
    uint64_t throttled_count = 0;
  };

  Counters& GetKindCounters(std::string_view key) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::atomic<uint64_t> handshake_count_ = 0;
  std::mutex mutex_;
  Counters total_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Counters> counters_by_kind_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
