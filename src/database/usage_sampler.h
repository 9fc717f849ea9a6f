#pragma once

#include "database/primary/primary_manager.h"
#include "database/replication/replica_manager.h"

namespace wakedb {

// Measures the current usage of the cluster's awake databases, with no store request. Thread-safe.
class UsageSampler {
 public:
  UsageSampler(const NodeContext& node, PrimaryManager& primaries, ReplicaManager& replicas)
      : node_(node), primaries_(primaries), replicas_(replicas) {}

  // Suspends for `interval`.
  UsageSample SampleCluster(Duration interval);
  Result<std::string> HandlePeerRequest(std::string_view message);

 private:
  std::vector<std::shared_ptr<DatabaseCopy>> ListCopies();

  const NodeContext& node_;
  PrimaryManager& primaries_;
  ReplicaManager& replicas_;
};

}  // namespace wakedb
