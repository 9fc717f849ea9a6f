#pragma once

#include "database/caching/cache_store_source.h"
#include "database/caching/disk_replicator.h"
#include "database/caching/disk_server.h"

namespace wakedb {

// The caches of layers beyond this node's disk: its peers' disks and `cache_store`. All of it needs
// format level 4, and does nothing below. It lives as long as the process. Thread-safe.
class CacheService {
 public:
  CacheService(const NodeContext& node, Catalog& catalog);

  // Installs the block sources and the peer handler, and starts the background fibers.
  void StartService();

  // Makes the database's node apply its `cache_policy`, which with "always" starts a fill. A
  // failure is ignored, because garbage collection calls this again.
  void ApplyPolicy(const std::string& name, const Manifest& manifest);
  // Asks the database's node. Returns 0 if that does not answer.
  uint64_t CountCachedBytes(const std::string& name, const Manifest& manifest);

  // Removes it from this node's disk and from `cache_store`, which continues after a failure at
  // `deadline`. See DiskCache::PurgeDatabase() for `is_purge`.
  Status EraseDatabase(DatabaseId database_id, bool is_purge, TimePoint deadline);

 private:
  std::shared_ptr<BlockSource> CreateSource(const std::string& name);
  Result<std::string> SendRequest(const NodeInfo& target, const CacheRequest& request);

  Result<std::string> HandleRequest(const CacheLookup& lookup);
  Result<std::string> HandleRequest(const CacheRead& read);
  Result<std::string> HandleRequest(const CacheDamageReport& report);
  Result<std::string> HandleRequest(const CacheSizeRequest& request);
  Result<std::string> HandleRequest(const CachePolicyNotice& notice);
  Result<std::string> HandleRequest(const std::vector<CacheOffer>& offers);

  const NodeContext& node_;
  CachePeers peers_{node_};
  FillTracker fills_;
  DiskServer server_{node_};
  DiskReplicator replicator_{node_, peers_, fills_,
                             std::bind_front(&CacheService::CreateSource, this)};
  // Absent without `cache_store`.
  std::optional<CacheStore> store_;
  HintCache<MissHistory> histories_;
};

}  // namespace wakedb
