#pragma once

#include "database/caching/cache_messages.h"

namespace wakedb {

// Answers peers' requests for this node's disk, which it may lack. Thread-safe.
class DiskServer {
 public:
  explicit DiskServer(const NodeContext& node) : node_(node) {}

  CacheInventory LookUpDatabase(const CacheLookup& lookup);
  // Fails if the disk has the range and does not deliver it in time.
  Result<std::string> ReadRange(const CacheRead& request);
  void DropLayer(const CacheDamageReport& report);
  // Parallel to `request.layers`.
  std::vector<uint64_t> CountStoredBytes(const CacheSizeRequest& request);

 private:
  const NodeContext& node_;
  std::atomic<uint64_t> pending_bytes_ = 0;
};

}  // namespace wakedb
