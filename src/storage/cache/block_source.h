#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>

#include "storage/database_cache_policy.h"
#include "storage/manifest.h"
#include "store/object_store.h"

namespace wakedb {

enum class SourceReadKind : uint8_t {
  // In a query's fiber, so only a source that is about as fast as a disk may answer.
  kInline,
  // A miss of a query, which counts towards a copy of the layer.
  kMiss,
  // For a scan, a compaction or a copy.
  kBulk,
};

// Copies of one database's layers outside this node, which are tried after its disk and before the
// store. An object serves one database name for one awake period. Like the disk, it is never the
// authority: a fault costs a bounded wait. Thread-safe.
class BlockSource {
 public:
  struct Visit {
    DatabaseId database_id;
    DatabaseCachePolicy policy = DatabaseCachePolicy::kAuto;
    std::shared_ptr<const StoredSnapshot> snapshot;
    // Whether this node's disk has the database, so that few reads will follow.
    bool is_local = false;
    // The bucket that has the layers.
    const ObjectStore* store = nullptr;
  };
  // It must verify a checksum. A copy that fails is dropped.
  using BytesAcceptor = absl::FunctionRef<bool(std::string)>;

  virtual ~BlockSource() = default;

  // Called at most once, when the manifest is known, and before any read. Never suspends.
  virtual void BeginVisit(const Visit& visit) = 0;
  // Suspends for a few milliseconds at most, until IsNear() is known.
  virtual void WaitForLookup() {}
  // After that wait, returns the manifest with which the name last went to sleep on a peer. Like an
  // entry of ManifestCache, it is only a hint.
  virtual std::optional<VersionedManifest> WaitForManifest() { return std::nullopt; }
  // Whether kInline reads will find nearly all layers. Before BeginVisit() that is a guess.
  virtual bool IsNear() { return false; }
  // Calls `accept_bytes` if the source has the range, and returns whether that succeeded.
  virtual bool ReadLayer(const LayerInfo& layer, uint64_t fingerprint, ByteRange range,
                         SourceReadKind kind, BytesAcceptor accept_bytes) = 0;
};

// Returns null if there is no source. Never suspends.
using BlockSourceFactory = std::function<std::shared_ptr<BlockSource>(const std::string& name)>;

}  // namespace wakedb
