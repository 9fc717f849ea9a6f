#pragma once

#include "base/bytes.h"
#include "database/replication/messages.h"

namespace wakedb {

// A record with a larger payload is sent in fragments. A smaller one is sent whole, because a new
// SendWindow would add round trips to it.
inline constexpr size_t kMaxWholeRecordBytes = 512 * kKiB;
inline constexpr size_t kFragmentBytes = 64 * kKiB;

// Returns the fragment of `record` that starts at `offset` of its payload.
FragmentMessage EncodeFragment(SubscriptionId id, const LogRecord& record, size_t offset);

// Joins the fragments of one subscription.
class RecordAssembler {
 public:
  // Returns the record after its last fragment, and otherwise null. A fragment at offset 0 replaces
  // an incomplete record. Fails with kCorrupt if the fragment does not continue the record.
  Result<RecordRef> AddFragment(const FragmentMessage& fragment);
  // Frees an incomplete record that a base at `lsn` covers. Returns whether there was one.
  bool DropRecordUpTo(Lsn lsn);

 private:
  std::shared_ptr<LogRecord> record_;
  uint64_t payload_bytes_ = 0;
};

}  // namespace wakedb
