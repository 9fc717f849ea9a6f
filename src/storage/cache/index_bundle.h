#pragma once

#include <optional>

#include "storage/stored_snapshot.h"
#include "store/object_store.h"

namespace wakedb {

// The indexes of a snapshot's large layers as one object of the disk cache, so that a statement
// that needs many of them takes one read (journal/disk-passes.md). Its bytes are those indexes in
// the order of the snapshot, and a checksum. Its fingerprint follows from theirs, so a flush of a
// small layer leaves it current.
class IndexBundle {
 public:
  // Returns nothing if the manifest has nearly all indexes.
  static std::optional<IndexBundle> DescribeBundle(const StoredSnapshot& snapshot);

  // The caches treat it as a layer with this description and fingerprint.
  const LayerInfo& GetInfo() const { return info_; }
  uint64_t GetFingerprint() const { return fingerprint_; }
  // After this many reads of single indexes, those have cost as much as a read of the bundle.
  size_t GetBreakEvenReadCount() const;

  bool ContainsLayer(const LayerInfo& layer) const { return layer.size_bytes >= min_layer_bytes_; }
  // `snapshot` is that of DescribeBundle(), and the bundle contains the layer.
  ByteRange LocateIndex(const StoredSnapshot& snapshot, size_t layer_index) const;

  void AppendChecksum(std::string& indexes) const;
  bool HasValidChecksum(std::string_view bytes) const;

 private:
  LayerInfo info_;
  uint64_t fingerprint_ = 0;
  uint64_t min_layer_bytes_ = 0;
};

}  // namespace wakedb
