#pragma once

// Both functions return the `changes` of an UpdateMessage.

#include <map>
#include <mutex>

#include "database/replication/messages.h"

namespace wakedb {

std::string EncodeBase(const StoredSnapshot& base);

// The subscriptions of one primary mostly send the same records, which this compresses only once.
// Thread-safe.
class UpdateEncoder {
 public:
  // `records` is a non-empty run without a gap.
  std::string EncodeRecords(const std::vector<RecordRef>& records);

 private:
  std::mutex mutex_;
  // The newest frames, by first and last LSN.
  std::map<std::pair<Lsn, Lsn>, std::string> frames_;
};

}  // namespace wakedb
