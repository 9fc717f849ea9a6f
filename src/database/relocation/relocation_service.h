#pragma once

#include <absl/base/thread_annotations.h>

#include <map>

#include "database/common/frozen_manifest.h"
#include "database/primary/primary_resolver.h"
#include "database/relocation/object_copier.h"

namespace wakedb {

// Moves the manifest and objects of databases into the bucket of their primary region (M1 to M4),
// on a node of that region. Safety does not depend on which nodes run it. Thread-safe.
class RelocationService {
 public:
  RelocationService(const NodeContext& node, Catalog& catalog, PrimaryManager& primaries,
                    PrimaryResolver& resolver)
      : node_(node), catalog_(catalog), primaries_(primaries), resolver_(resolver) {}

  // Only finishes M4 if the database is in the right bucket. A lost request is repeated by the next
  // wake or garbage collection pass. Never suspends.
  void ResumeRelocation(const std::string& name, const Manifest& manifest) {
    SendRequest(name, manifest, /*skips_delay=*/false);
  }
  // The same for a move or fork, which also ends the delay after a failed attempt.
  void RequestRelocation(const std::string& name, const Manifest& manifest) {
    SendRequest(name, manifest, /*skips_delay=*/true);
  }

  // The handler of PeerMethod::kRelocateDatabase, whose message is the database's name.
  Result<std::string> HandlePeerRequest(std::string_view name);

  // Starts the attempts that are due. Never suspends.
  void RunMaintenance();

 private:
  struct PendingDatabase {
    // Since the start of the current attempt.
    bool is_requested = true;
    bool skips_delay = false;
    int failure_count = 0;
  };

  int GetFailureCount(const std::string& name);
  void SendRequest(const std::string& name, const Manifest& manifest, bool skips_delay);
  void EnqueueDatabase(const std::string& name, bool skips_delay = false);
  void FinishAttempt(const std::string& name, const Status& status);

  // Succeeds if this node has nothing more to do for the database.
  Status RelocateDatabase(const std::string& name);
  // Returns false if the database no longer needs `relocation`.
  Result<bool> RunRelocation(const std::string& name, const Manifest& initial,
                             const Relocation& relocation);
  // Returns nothing if the database was deleted or relocated, or its primary region has changed.
  Result<std::optional<VersionedManifest>> ReadSourceManifest(const std::string& name,
                                                              const Manifest& initial);
  Result<std::shared_ptr<Primary>> StartLocalRelease(const std::string& name, bool is_forced);
  Status CancelRelocation(const std::string& name, const Relocation& relocation);

  const NodeContext& node_;
  Catalog& catalog_;
  PrimaryManager& primaries_;
  PrimaryResolver& resolver_;
  MemoryPool large_copies_{{.max_count = 4}};

  std::mutex mutex_;
  // Each is queued or running.
  std::map<std::string, PendingDatabase> pending_ ABSL_GUARDED_BY(mutex_);
  // By the earliest time of the next attempt.
  std::multimap<TimePoint, std::string> queue_ ABSL_GUARDED_BY(mutex_);
  size_t running_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace wakedb
