#pragma once

#include <list>
#include <stop_token>

#include "database/common/catalog.h"
#include "runtime/sync.h"

namespace wakedb {

// Runs the fills that no query has started. Each acts on a fresh manifest and is cancelled by an
// erasure, so it brings back no database that was dropped, deleted or set to `never`. Thread-safe.
class FillTracker {
 public:
  using Fill = std::function<Status(const VersionedManifest&, const std::stop_token&)>;

  FillTracker(const NodeContext& node, Catalog& catalog) : node_(node), catalog_(catalog) {}

  // Fails with kNotFound if no cache may hold the database. `priority` is that of the manifest's
  // GET.
  Status RunFill(const std::string& name, DatabaseId database_id, const Fill& fill,
                 StorePriority priority = StorePriority::kBackground);
  // Stops the running fills of the database. Never suspends.
  void CancelFills(DatabaseId database_id);
  Status WaitForCancelledFills(DatabaseId database_id, TimePoint deadline);

 private:
  struct RunningFill {
    DatabaseId database_id;
    std::stop_source stop_source;
  };

  const NodeContext& node_;
  Catalog& catalog_;
  std::mutex mutex_;
  ConditionVariable fill_ended_;
  std::list<RunningFill> fills_;
};

}  // namespace wakedb
