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

// Holds this node's retained claims, and releases the oldest. A claim is either resumed once or
// released. It has the only copy of its usage, so a release is repeated until it is decided.
// Thread-safe.
class RetainedClaims {
 public:
  using ClaimRef = std::shared_ptr<const RetainedClaim>;

  RetainedClaims(const NodeContext& node, StreamManager& streams)
      : node_(node), streams_(streams) {}

  // Whether a database that goes to sleep now should keep its claim.
  bool AcceptsClaim(const std::string& name);
  // Its primary must still be open. It replaces an earlier claim of the name.
  void AddClaim(RetainedClaim claim);
  // Null if there is none. Its release may have started.
  ClaimRef FindClaim(const std::string& name);
  // Whether `claim` is still held, and its release has not started.
  bool IsResumable(const ClaimRef& claim);
  // Removes `claim` if it is resumable, and returns whether it was.
  bool TryResumeClaim(const ClaimRef& claim);
  // Forgets `claim`, which may be null.
  void RemoveClaim(const ClaimRef& claim);
  // Returns the manifest of `claim` from the manifest cache. May suspend.
  std::optional<VersionedManifest> FindManifest(const RetainedClaim& claim);

  // Returns whether the name had a claim, and its manifest had no owner during the call. A claim
  // that has been taken over says nothing about the manifest's snapshot.
  Result<bool> ReleaseClaim(const std::string& name, TimePoint deadline);
  void ReleaseAllClaims(TimePoint deadline);
  // Releases the claims that have expired, exceed the limit, or name a stream that is not live.
  // Called periodically. Never suspends.
  void RunMaintenance();

 private:
  struct Entry {
    ClaimRef claim;
    TimePoint expiry_time;
    // Of the latest attempt to release it.
    std::optional<TimePoint> release_time;
  };
  using Position = std::list<Entry>::iterator;

  size_t GetClaimCount();
  std::optional<Position> FindPosition(const ClaimRef& claim) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void EraseEntry(Position position) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  ClaimRef StartRelease(Position position) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Starts the release of the oldest claim that is due, or with `includes_all` of any. Repeats an
  // attempt that started before `max_release_time`.
  ClaimRef StartNextRelease(bool includes_all, TimePoint max_release_time);
  void ReleaseOldestClaims(bool includes_all, TimePoint deadline);
  // Returns whether the manifest had no owner.
  Result<bool> StoreRelease(const ClaimRef& claim, TimePoint deadline);

  const NodeContext& node_;
  StreamManager& streams_;
  std::atomic<bool> is_releasing_ = false;
  std::mutex mutex_;
  // Oldest first.
  std::list<Entry> entries_ ABSL_GUARDED_BY(mutex_);
  // Those with a `release_time`, ordered by it.
  std::list<Entry> releasing_entries_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string_view, Position> positions_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
