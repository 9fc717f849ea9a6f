#include "storage/cache/index_bundle.h"

#include <algorithm>

#include "base/checksum.h"
#include "storage/layer_key.h"

namespace wakedb {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint64_t);
// A layer is large if it has this fraction of the size of the largest one.
constexpr uint64_t kLargeLayerDivisor = 8;
constexpr size_t kMinStoredIndexCount = 4;
// About 50 GB of pages have so many bytes of indexes. A wake needs only a small part of more.
constexpr uint64_t kMaxBundleBytes = 8 * kMiB;
// Reading and verifying this much takes the CPU time of another read.
constexpr uint64_t kBytesPerRead = 192 * kKiB;

}  // namespace

std::optional<IndexBundle> IndexBundle::DescribeBundle(const StoredSnapshot& snapshot) {
  if (snapshot.layers.size() < kMinStoredIndexCount) return std::nullopt;
  const LayerInfo& largest = *std::ranges::max_element(snapshot.layers, {}, &LayerInfo::size_bytes);
  IndexBundle bundle;
  bundle.min_layer_bytes_ = largest.size_bytes / kLargeLayerDivisor;
  // A fork with the same large layers finds the bundle in its source's file.
  bundle.info_.id.database_id = largest.id.database_id;
  bundle.info_.size_bytes = kChecksumBytes;
  std::string fingerprints;
  size_t stored_index_count = 0;
  for (const LayerInfo& layer : snapshot.layers) {
    if (!bundle.ContainsLayer(layer)) continue;
    AppendFixed(fingerprints, ComputeLayerFingerprint(layer.id));
    bundle.info_.size_bytes += layer.index_size_bytes;
    stored_index_count += layer.inline_index.empty();
  }
  if (stored_index_count < kMinStoredIndexCount || bundle.info_.size_bytes > kMaxBundleBytes)
    return std::nullopt;
  bundle.fingerprint_ = ComputeChecksum(fingerprints);
  return bundle;
}

size_t IndexBundle::GetBreakEvenReadCount() const { return 2 + info_.size_bytes / kBytesPerRead; }

ByteRange IndexBundle::LocateIndex(const StoredSnapshot& snapshot, size_t layer_index) const {
  uint64_t offset = 0;
  for (const LayerInfo& layer : std::span(snapshot.layers).first(layer_index))
    offset += ContainsLayer(layer) ? layer.index_size_bytes : 0;
  return {offset, snapshot.layers[layer_index].index_size_bytes};
}

void IndexBundle::AppendChecksum(std::string& indexes) const {
  AppendFixed(indexes, ComputeChecksum(indexes, fingerprint_));
}

bool IndexBundle::HasValidChecksum(std::string_view bytes) const {
  if (bytes.size() != info_.size_bytes) return false;
  const std::string_view indexes = bytes.substr(0, bytes.size() - kChecksumBytes);
  return ByteReader(bytes.substr(indexes.size())).ReadFixed<uint64_t>() ==
         ComputeChecksum(indexes, fingerprint_);
}

}  // namespace wakedb
