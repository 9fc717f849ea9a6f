#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

#include "cluster/membership.h"

namespace wakedb {

// The active nodes by region. Each worker has its own copy with its own lock and reference counts,
// so concurrent lookups write no shared cache line. Thread-safe.
class PlacementTable {
 public:
  PlacementTable();

  void SetNodes(const std::vector<NodeStatus>& nodes);
  NodeRef GetPlacement(std::string_view region, std::string_view database_name);

 private:
  struct alignas(64) WorkerCopy {
    std::mutex mutex;
    std::map<std::string, std::vector<NodeRef>, std::less<>> nodes_by_region ABSL_GUARDED_BY(mutex);
  };

  std::vector<WorkerCopy> copies_;
};

}  // namespace wakedb
