// The functions of CachedDatabase that store and read InteriorPages.

#include "storage/cache/cached_database.h"
#include "storage/cache/disk_cache.h"
#include "storage/cache/interior_page_extractor.h"

namespace wakedb {
namespace {

// One slow read must not waste the thousands before it.
constexpr size_t kMaxReadAttemptCount = 4;
constexpr Duration kReadRetryDelay = 250ms;

}  // namespace

bool CachedDatabase::LacksInteriorPages(const LayerInfo& layer) {
  if (!InteriorPages::IsWorthExtracting(layer)) return false;
  const uint64_t fingerprint = DescribeLayer(layer).fingerprint;
  return file_.CountStoredBytes(fingerprint) == layer.size_bytes &&
         !file_.FindObject(InteriorPages::ComputeFingerprint(fingerprint));
}

std::shared_ptr<const StoredSnapshot> CachedDatabase::FindSnapshotToExtract() {
  std::unique_lock lock(mutex_);
  std::shared_ptr<const StoredSnapshot> snapshot = snapshot_;
  if (!snapshot || !is_local_ || snapshot->lineage.version == extracted_version_) return nullptr;
  lock.unlock();
  if (std::ranges::none_of(snapshot->layers,
                           std::bind_front(&CachedDatabase::LacksInteriorPages, this))) {
    return nullptr;
  }
  // The end of the last copy starts another round of maintenance.
  const auto is_stored = [](const LayerState& layer) {
    return layer.stored_bytes == layer.info->size_bytes;
  };
  return std::ranges::all_of(ListLayers(snapshot).layers, is_stored) ? snapshot : nullptr;
}

void CachedDatabase::ExtractInteriorPages(const StoredSnapshot& snapshot) {
  std::unique_lock lock(mutex_);
  extracted_version_ = snapshot.lineage.version;
  lock.unlock();
  // These reads are no hits, so they do not change the database's rank.
  InteriorPageExtractor extractor(snapshot, [&](const LayerInfo& layer, ByteRange range) {
    const CachedObjectInfo info = DescribeLayer(layer);
    for (size_t attempt_count = 1;; ++attempt_count, SleepFor(kReadRetryDelay)) {
      std::optional<std::string> bytes = FindHolder(info)->file_.ReadRange(info.fingerprint, range);
      if (bytes || attempt_count == kMaxReadAttemptCount) return bytes;
    }
  });
  std::optional<InteriorPageExtractor::PagesByLayer> pages = extractor.SelectPages();
  for (size_t index = 0; pages && index < snapshot.layers.size(); ++index) {
    const LayerInfo& layer = snapshot.layers[index];
    if (!LacksInteriorPages(layer)) continue;
    // An empty object is stored too, so that the next visit does not walk the trees again.
    std::optional<std::string> bytes = extractor.ExtractPages(index, (*pages)[index]);
    if (!bytes) return;
    const CachedObjectInfo info{InteriorPages::ComputeFingerprint(DescribeLayer(layer).fingerprint),
                                bytes->size(), layer.id.database_id};
    lock.lock();
    // An erasure must not be followed by a write of what was read before it.
    if (!snapshot_ || !is_local_ || !LacksInteriorPages(layer)) return;
    // The copies that have made it local have left the budget with a backlog.
    cache_->GetWriteBudget().ChargeWrite(bytes->size());
    file_.QueueWrite({info, 0, ShareBytes(*std::move(bytes))});
    lock.unlock();
    RecordActivity();
  }
}

std::optional<InteriorPages> CachedDatabase::ReadInteriorPages(
    const LayerInfo& layer, absl::FunctionRef<bool(size_t)> accepts_size) {
  const CachedObjectInfo layer_info = DescribeLayer(layer);
  const std::shared_ptr<CachedDatabase> holder = FindHolder(layer_info);
  const std::optional<CachedObjectInfo> info =
      holder->file_.FindObject(InteriorPages::ComputeFingerprint(layer_info.fingerprint));
  std::optional<InteriorPages> pages;
  if (!info || info->size_bytes > InteriorPages::kMaxObjectBytes || !accepts_size(info->size_bytes))
    return pages;
  ReadFromHolder(*holder, info->fingerprint, {0, info->size_bytes}, [&](std::string bytes) {
    pages = InteriorPages::DecodeObject(layer_info.fingerprint, std::move(bytes));
    return pages.has_value();
  });
  return pages;
}

}  // namespace wakedb
