#pragma once

#include <atomic>

#include "base/format_level.h"
#include "store/regional_stores.h"

namespace wakedb {

inline constexpr std::string_view kFormatLevelKey = "cluster/format-level";

// Tracks the cluster's format level, which is stored in the default bucket and only rises. It
// raises the level to `local_level` when every heartbeat of the last hour, in every bucket, has at
// least that level. Each other bucket has a copy, for nodes that start during an outage of the
// default one. It lives as long as the process. Only GetLevel() is thread-safe.
class FormatNegotiator {
 public:
  FormatNegotiator(RegionalStores stores, std::string_view region, FormatLevel local_level)
      : stores_(std::move(stores)),
        local_store_(stores_.GetStore(region)),
        local_level_(local_level) {}

  // A lower bound of the stored level, but at least FormatLevel::kOldestPeer.
  FormatLevel GetLevel() const { return level_; }

  // Call it before this node writes anything. Fails if the stored level is known to exceed
  // `local_level`, or if a node below FormatLevel::kOldestPeer writes its heartbeat within
  // `failure_timeout`. Otherwise it raises the level of such a cluster to kOldestPeer.
  Status CheckLocalLevel(Duration failure_timeout, TimePoint deadline);

  // Tries to raise the level, and repeats that in the background until it is `local_level`. Call it
  // after this node's first heartbeat.
  void StartNegotiation(TimePoint deadline);

 private:
  Status AdoptOutdatedCluster(Duration failure_timeout, TimePoint deadline);
  Status ReadLevel(TimePoint deadline);
  Status WriteLevel(FormatLevel level, TimePoint deadline);
  void StoreLocalCopy(TimePoint deadline);
  Status RaiseLevel(TimePoint deadline);
  Status CheckHeartbeats(ObjectStore& store, TimePoint deadline) const;
  void RecordStoredLevel(FormatLevel stored_level);

  const RegionalStores stores_;
  ObjectStore& local_store_;
  const FormatLevel local_level_;
  std::atomic<FormatLevel> level_ = FormatLevel::kOldestPeer;
  // The highest level that was read or written.
  FormatLevel stored_level_ = FormatLevel::kV1;
  PutCondition condition_ = PutCondition::RequireAbsent();
};

}  // namespace wakedb
