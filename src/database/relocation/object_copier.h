#pragma once

#include <set>

#include "database/collection/layer_collection.h"

namespace wakedb {

// Copies the objects of one database into the bucket of its primary region (M1). It continues from
// the copies that other attempts have stored. Not thread-safe.
class ObjectCopier {
 public:
  // `large_copies` bounds the node's memory for copies. It and `node` must outlive the copier.
  ObjectCopier(const NodeContext& node, const Manifest& manifest, const Relocation& relocation,
               MemoryPool& large_copies);

  // Copies every retained snapshot up to that of `manifest`, and verifies the copies. A
  // snapshot that a later manifest does not retain can be incomplete. Returns the bytes copied.
  Result<uint64_t> CopyLayers(const Manifest& manifest, StorePriority priority);
  Status CopyWakePacks(const std::string& name);

  // Both need a successful CopyLayers().
  uint64_t GetOldestVersion() const { return oldest_->lineage.version; }
  Epoch GetMaxLayerEpoch() const {
    return copies_.empty() ? Epoch() : copies_.rbegin()->first.epoch;
  }

 private:
  Result<StoredSnapshot> FindOldestSnapshot(const Manifest& manifest);
  Result<LayerSizes> ListNeededObjects(const Manifest& manifest, StorePriority priority);
  // Returns false if the source does not exist.
  Result<bool> CopyLayer(const LayerId& layer_id, uint64_t size_bytes, StorePriority priority);
  Status VerifyCopies(const Manifest& manifest);

  const NodeContext& node_;
  ObjectStore& source_;
  ObjectStore& target_;
  const StorageId storage_id_;
  MemoryPool& large_copies_;
  std::optional<StoredSnapshot> oldest_;
  std::optional<uint64_t> copied_version_;
  // Both have the names in the target.
  LayerSizes copies_;
  std::set<LayerId> verified_ids_;
};

}  // namespace wakedb
