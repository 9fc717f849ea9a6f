#pragma once

// The requests of PeerMethod::kAccessCache, and their replies.

#include <variant>

#include "database/common/node_context.h"
#include "storage/cache/extent_map.h"

namespace wakedb {

// The reply is a CacheInventory.
struct CacheLookup {
  std::string name;
  // The sender is about to wake the database, which outdates the receiver's cached manifest.
  bool takes_manifest = false;

  WAKEDB_FIELDS(name, takes_manifest)
};

// What a node's disk has of the last database of a name.
struct CacheInventory {
  // Zero if it has nothing.
  DatabaseId database_id;
  // Set if it has nearly all layers of the snapshot with this version.
  std::optional<uint64_t> local_version;
  // Ascending fingerprints. They omit the layers that a fork reads in its source's file.
  std::vector<uint64_t> complete_layers;
  std::vector<uint64_t> partial_layers;
  // Its cached manifest, encoded. Both are empty if it has none or was not asked for it.
  std::string manifest;
  std::string manifest_etag;

  WAKEDB_FIELDS(database_id, local_version, complete_layers, partial_layers, manifest,
                manifest_etag)
};

// The reply is the bytes, unverified, or empty after a miss.
struct CacheRead {
  static constexpr uint64_t kMaxBytes = 1 * kMiB;

  DatabaseId database_id;
  CachedObjectInfo layer;
  uint64_t offset = 0;
  uint64_t size = 0;
  bool is_bulk = false;

  WAKEDB_FIELDS(database_id, layer, offset, size, is_bulk)
};

// The receiver drops its copy of the layer. The reply is empty.
struct CacheDamageReport {
  DatabaseId database_id;
  CachedObjectInfo layer;

  WAKEDB_FIELDS(database_id, layer)
};

// The reply is the number of the layers' bytes that are on the receiver's disk or in `cache_store`.
struct CacheSizeRequest {
  DatabaseId database_id;
  std::vector<CachedObjectInfo> layers;

  WAKEDB_FIELDS(database_id, layers)
};

// Makes the receiver apply the `cache_policy` of the current manifest. The reply is empty.
struct CachePolicyNotice {
  std::string name;
  DatabaseId database_id;

  WAKEDB_FIELDS(name, database_id)
};

// A database that is on the sender's disk, and that the receiver may copy.
struct CacheOffer {
  std::string name;
  DatabaseId database_id;
  uint64_t snapshot_version = 0;
  uint64_t used_bytes = 0;
  bool is_pinned = false;
  // What the copy is worth to the receiver.
  uint64_t hit_count = 0;

  WAKEDB_FIELDS(name, database_id, snapshot_version, used_bytes, is_pinned, hit_count)
};

// The reply to offers is the list of those database ids that no disk may hold any more.
using CacheRequest = std::variant<CacheLookup, CacheRead, CacheDamageReport, CacheSizeRequest,
                                  CachePolicyNotice, std::vector<CacheOffer>>;

inline Result<std::string> SendCacheRequest(const NodeContext& node, const NodeInfo& peer,
                                            const CacheRequest& request, TimePoint deadline) {
  return node.peers.CallPeer(peer, PeerMethod::kAccessCache, SerializeValue(request), deadline,
                             nullptr, {.format_level = FormatLevel::kV4});
}

}  // namespace wakedb
