#pragma once

#include <algorithm>
#include <deque>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "base/time.h"

namespace wakedb {

// Limits the bytes that one subscription has sent and its replica has not reported as applied. The
// limit shrinks when reports are delayed by queueing, so that a database that outruns the link
// falls behind alone, instead of delaying the others on its connection. Not thread-safe.
class SendWindow {
 public:
  // `tolerated_delay` is how much longer than the fastest report a report may take.
  explicit SendWindow(Duration tolerated_delay) : tolerated_delay_(tolerated_delay) {}

  size_t GetFreeBytes() const { return limit_bytes_ - std::min(limit_bytes_, unreported_bytes_); }
  // `fragment_count` includes the fragments of all records so far.
  void RecordSend(Lsn last_lsn, size_t size, TimePoint now, uint64_t fragment_count = 0);
  // `min_round_trip` is shared by the windows of one connection, because a busy subscription
  // alone never measures the link without its own queue.
  void RecordReport(Lsn applied_lsn, TimePoint now, Duration& min_round_trip,
                    uint64_t fragment_count = 0);
  // The age of the oldest unreported update.
  Duration GetLag(TimePoint now) const;

 private:
  struct SentUpdate {
    Lsn last_lsn = 0;
    uint64_t fragment_count = 0;
    size_t size = 0;
    TimePoint send_time;
    // False for an update with only a new base. The report of its predecessor covers it too, sooner
    // than one round trip.
    bool has_records = true;
  };

  const Duration tolerated_delay_;
  std::deque<SentUpdate> unreported_;
  size_t unreported_bytes_ = 0;
  // The LSN and the fragment count of the last send.
  std::optional<std::pair<Lsn, uint64_t>> last_position_;
  // It starts small and doubles with each round trip until the first delayed report.
  size_t limit_bytes_ = 128 * kKiB;
  // When the current run of delayed reports began, if there is one.
  TimePoint first_delayed_time_ = kNoDeadline;
  bool has_seen_queueing_ = false;
};

}  // namespace wakedb
