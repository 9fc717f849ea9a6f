#pragma once

#include <absl/base/thread_annotations.h>

#include "database/caching/source_health.h"
#include "database/common/node_context.h"
#include "runtime/sync.h"

namespace wakedb {

struct CachePeer {
  NodeRef node;
  // False for this node, and for one that is down, a suspect or below format level 4.
  bool is_callable = false;
  bool is_serving = false;
  // It lasts as long as the peer's process.
  std::shared_ptr<SourceHealth> health;
};

// The nodes of this region, whose disks may have a database. Thread-safe; never suspends.
class CachePeers {
 public:
  explicit CachePeers(const NodeContext& node) : node_(node) {}

  // Returns them in the rendezvous order of `name`. A node that is down keeps its index until the
  // membership forgets it, so that a restart moves no copy.
  std::vector<CachePeer> RankNodes(std::string_view name);

  // Large reads must not queue so many bytes on a connection that small ones time out.
  Semaphore& GetLargeReadPermits() { return large_read_permits_; }

 private:
  void RefreshNodes() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const NodeContext& node_;
  Semaphore large_read_permits_{8};
  std::mutex mutex_;
  std::vector<CachePeer> peers_ ABSL_GUARDED_BY(mutex_);
  TimePoint refresh_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
};

}  // namespace wakedb
