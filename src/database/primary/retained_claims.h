#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <string>

#include "database/common/node_context.h"
#include "database/primary/stream_manager.h"
#include "storage/manifest.h"

namespace wakedb {

// C3, for a manifest whose snapshot has every commit. No layer of its epoch can follow (G4).
inline void RemoveOwner(Manifest& manifest) {
  manifest.owner.reset();
  manifest.snapshot.lineage.floor = {manifest.epoch + 1, 0};
}

// An epoch that continues while its database sleeps (C9). Its manifest has every commit, so it is
// always safe to forget: the manifest then shows an abandoned claim (C4).
struct RetainedClaim {
  std::string name;
  DatabaseId database_id;
  Epoch epoch = 0;
  StreamId stream_id;
  // Of the last manifest that this node stored or read. It is in the manifest cache.
  UniqueId nonce;
  // The totals, which the manifest may lack, and when it is due to get them.
  Usage usage;
  TimePoint usage_checkpoint_time;

  bool IsShownBy(const Manifest& manifest) const {
    return manifest.database_id == database_id && manifest.epoch == epoch && manifest.owner &&
           manifest.owner->stream_id == stream_id;
  }
};

// Holds this node's retained claims, and releases the oldest. Whoever removes a claim may use it,
// either to resume or to release its epoch. Thread-safe.
class RetainedClaims {
 public:
  using ClaimRef = std::shared_ptr<const RetainedClaim>;

  RetainedClaims(const NodeContext& node, StreamManager& streams)
      : node_(node), streams_(streams) {}

  // Whether a database that goes to sleep now should keep its claim.
  bool AcceptsClaim(const std::string& name);
  // Its primary must still be open, and the wake of that has removed any earlier claim.
  void AddClaim(RetainedClaim claim);
  // Null if there is none.
  ClaimRef FindClaim(const std::string& name);
  // Returns false if another caller has removed `claim`.
  bool RemoveClaim(const ClaimRef& claim);
  // Returns the manifest of `claim` from the manifest cache. May suspend.
  std::optional<VersionedManifest> FindManifest(const RetainedClaim& claim);

  // Returns false if the name has no retained claim. After an error the claim is abandoned.
  Result<bool> ReleaseClaim(const std::string& name, TimePoint deadline);
  void ReleaseAllClaims(TimePoint deadline);
  // Releases the claims that have expired, exceed the limit, or name a stream that is not live.
  // Called periodically. Never suspends.
  void RunMaintenance();

 private:
  struct Entry {
    ClaimRef claim;
    TimePoint expiry_time;
  };

  size_t GetClaimCount();
  // Removes the oldest claim if it is due for release, or with `includes_all` in any case.
  ClaimRef TakeOldestClaim(bool includes_all);
  void ReleaseOldestClaims(bool includes_all, TimePoint deadline);
  Status StoreRelease(const RetainedClaim& claim, TimePoint deadline);

  const NodeContext& node_;
  StreamManager& streams_;
  std::atomic<bool> is_releasing_ = false;
  std::mutex mutex_;
  // Oldest first.
  std::list<Entry> entries_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string_view, std::list<Entry>::iterator> positions_
      ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
