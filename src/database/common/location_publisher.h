#pragma once

#include <atomic>

#include "database/common/node_context.h"
#include "runtime/sync.h"
#include "storage/manifest.h"

namespace wakedb {

// Writes location hints into the tombstones that a name has outside its home bucket (N4), in the
// background. A hint that is dropped costs only time. Thread-safe. Never suspends.
class LocationPublisher {
 public:
  using Completion = std::shared_ptr<Future<std::monostate>>;

  explicit LocationPublisher(const NodeContext& node) : node_(node) {}

  // Without a `location`, it removes the hints.
  Completion PublishLocation(const std::string& name, const std::optional<LocationHint>& location,
                             std::vector<ObjectStore*> stores);

  // Runs `task` on a new fiber, unless too many are running or the format level has no hints.
  Completion SpawnBoundedTask(std::function<void(const StoreContext&)> task);

 private:
  const NodeContext& node_;
  std::atomic<size_t> task_count_ = 0;
};

}  // namespace wakedb
