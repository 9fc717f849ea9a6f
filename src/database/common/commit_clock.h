#pragma once

#include <atomic>
#include <mutex>

#include "cluster/membership.h"
#include "storage/manifest.h"

namespace wakedb {

// Compares this node's wall clock with those of its store and its peers, and decides which time it
// may store (journal/clocks.md). Thread-safe.
//
// The other clocks are held as origins (cluster/clock_origin.h), so a step of the wall clock shows
// in the next call, without a request.
class CommitClock {
 public:
  CommitClock(const NodeInfo& node, ObjectStore& store, Membership& membership, Duration max_lead)
      : node_(node), store_(store), membership_(membership), max_lead_(max_lead) {}

  // Writes this node's heartbeat and reads the store's time of that write. It must succeed once
  // before the functions below are used.
  Status SynchronizeWithStore(const StoreContext& context);
  // Returns the store's time of this node's latest heartbeat. It takes one LIST.
  Result<StoreTimestamp> ReadHeartbeatTime(const StoreContext& context) const;

  // The later of the node's clock and a lower bound of the store's. Retention ends by the earlier
  // of the two, so a slow clock does not shorten it.
  WallTime GetCurrentTime() const;
  // The same for a commit, but the node's clock is first limited to the times of a majority of the
  // nodes. Commit times never fall, so one from a fast clock would misdate all later commits. Fails
  // as CheckLead() does.
  Result<WallTime> GetCommitTime() const;
  // Fails with kUnavailable if the node's clock is over `max_lead` ahead of the store's and of the
  // median of its peers'. Lock-free.
  Status CheckLead() const;

  // A time after the issue of every token that preceded the last SynchronizeWithStore(), if the
  // node's or the store's clock is right. It can be 2 s in the future.
  WallTime GetRevocationTime() const {
    return std::max(GetCurrentTime(), latest_write_time_.load());
  }

  FormatLevel GetFormatLevel() const { return membership_.GetFormatLevel(); }

 private:
  Status CheckLead(WallTime origin, std::optional<WallTime> peer_origin) const;

  const NodeInfo& node_;
  ObjectStore& store_;
  Membership& membership_;
  const Duration max_lead_;

  // Serializes the changes of the following members, which describe one reading of the store's
  // clock.
  std::mutex mutex_;
  TimePoint reading_start_time_ = TimePoint::min();
  std::atomic<WallTime> latest_write_time_;
  std::atomic<WallTime> min_store_origin_;
  std::atomic<WallTime> max_store_origin_;
  // The lower bound if the reading had taken no time. A right clock is less than 2 s ahead of it.
  std::atomic<WallTime> low_store_origin_;
};

// Dates the deletion and its revocation of tokens (R1). Call SynchronizeRevocationClock() first.
void ConvertToTombstone(Manifest& manifest, DeletionMode mode, const CommitClock& clock);

}  // namespace wakedb
