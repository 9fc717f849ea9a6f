#pragma once

#include <mutex>
#include <vector>

#include "base/result.h"
#include "bench/dataset/operation.h"

namespace wakedb::bench {

// The writes sent to one database, each of which inserts its id into a table. Thread-safe.
class WriteHistory {
 public:
  int64_t AllocateId();
  void RecordAcknowledgement(int64_t id);

  // Returns the number of acknowledged writes. Fails with kCorrupt unless `rows` holds each
  // acknowledged id once, other allocated ids at most once, and nothing else.
  Result<size_t> CheckStoredIds(const std::vector<Row>& rows);

 private:
  std::mutex mutex_;
  // By id.
  std::vector<bool> is_acknowledged_;
};

}  // namespace wakedb::bench
