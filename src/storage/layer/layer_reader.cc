#include "storage/layer/layer_reader.h"

#include "base/metrics.h"
#include "storage/database_record.h"
#include "storage/layer/block_format.h"
#include "storage/layer_key.h"
#include "storage/pack/wake_packs.h"

namespace wakedb {
namespace {

// In a large database, the pages beside one that a lookup misses are rarely read.
constexpr size_t kMinLargeLayerBytes = 8 * kMiB;
// The reader decodes a few pages sooner than a thread of the pool wakes up.
constexpr size_t kMinPredecodedBytes = 64 * kKiB;

// Each block gets its own buffer, so that the cache can evict it by itself.
Fetch::Outcome SplitIntoBlocks(const Fetch& fetch, std::string bytes) {
  Fetch::Outcome outcome;
  outcome.blocks.reserve(fetch.end_block - fetch.first_block);
  for (uint32_t number = fetch.first_block; number < fetch.end_block; ++number) {
    ByteRange range = fetch.layer.index->GetByteRange(number, number + 1);
    range.offset -= fetch.range.offset;
    std::string block = range.size == bytes.size() ? std::exchange(bytes, {})
                                                   : std::string(SliceBytes(bytes, range));
    const bool is_valid = HasValidChecksum(fetch.layer.fingerprint, number, block);
    outcome.blocks.push_back(is_valid ? ShareBytes(std::move(block)) : nullptr);
    if (!is_valid && outcome.status) {
      outcome.status = MakeLayerError(fetch.layer.info->id,
                                      fmt::format("checksum mismatch in block {}", number));
    }
  }
  return outcome;
}

}  // namespace

LayerReader::LayerReader(ObjectStore& store, DatabaseId database_id,
                         std::shared_ptr<MemoryCache> cache, std::shared_ptr<WakePacks> packs,
                         std::shared_ptr<DiskCache> disk_cache)
    : store_(store),
      database_id_(database_id),
      cache_(std::move(cache), database_id),
      packs_(std::move(packs)),
      disk_cache_(std::move(disk_cache)) {}

LayerIndexRef LayerReader::FindIndex(const LayerInfo& layer, uint64_t fingerprint,
                                     uint32_t page_size) const {
  if (LayerIndexRef index = cache_.FindIndex(fingerprint)) return index;
  PackedBytes packed{.bytes = layer.inline_index};
  if (packed.bytes.empty() && packs_) packed = packs_->FindIndex(fingerprint);
  if (packed.bytes.empty()) return nullptr;
  Result<LayerIndex> index = LayerIndex::DecodeIndex(layer, page_size, packed.bytes);
  // A fetch then reads the original, and reports its errors.
  if (!index) return nullptr;
  if (packed.data) packs_->AddDecodedIndex(cache_.MakeIndexKey(fingerprint));
  return CacheIndex(*std::move(index));
}

LayerIndexRef LayerReader::CacheIndex(LayerIndex decoded) const {
  auto index = std::make_shared<const LayerIndex>(std::move(decoded));
  cache_.InsertIndex(index);
  return index;
}

Fetch::Outcome LayerReader::ExecuteFetch(const Fetch& fetch) {
  if (!fetch.layer.index) return ReadIndex(fetch);
  Fetch::Outcome outcome = ReadBlocks(fetch);
  const bool is_point_read =
      outcome.blocks.size() == 1 && fetch.predecoded_pages.size() <= 1 && !fetch.is_part_of_scan;
  const CacheRetention retention =
      is_point_read && fetch.layer.info->size_bytes > kMinLargeLayerBytes
          ? CacheRetention::kTransient
          : CacheRetention::kNormal;
  for (size_t i = 0; fetch.policy == CachePolicy::kFill && i < outcome.blocks.size(); ++i) {
    if (!outcome.blocks[i]) continue;
    cache_.InsertBlock(fetch.layer.fingerprint, fetch.first_block + i, outcome.blocks[i],
                       retention);
  }
  return outcome;
}

Fetch::Outcome LayerReader::ReadIndex(const Fetch& fetch) {
  const LayerHandle& layer = fetch.layer;
  if (packs_) {
    // The tree pack has the indexes, and is closer to its end than a new request.
    packs_->WaitForTreePack(GetTime() + kMaxWakePackWait);
    LayerIndexRef index = FindIndex(*layer.info, layer.fingerprint, layer.page_size);
    if (index) return {.index = std::move(index), .is_from_pack = true};
  }
  Result<std::string> bytes = ReadFromStore(fetch);
  if (!bytes) return {.status = std::unexpected(bytes.error())};
  Result<LayerIndex> index = LayerIndex::DecodeIndex(*layer.info, layer.page_size, *bytes);
  if (!index) return {.status = std::unexpected(index.error())};
  index->SetEncodedBytes(*std::move(bytes));
  return {.index = CacheIndex(*std::move(index))};
}

Fetch::Outcome LayerReader::ReadBlocks(const Fetch& fetch) {
  if (std::optional<std::string> bytes = ReadFromDisk(fetch)) {
    Fetch::Outcome outcome = SplitIntoBlocks(fetch, *std::move(bytes));
    if (outcome.status) return outcome;
  }
  Result<std::string> bytes = ReadFromStore(fetch);
  if (!bytes) return {.status = std::unexpected(std::move(bytes).error())};
  Fetch::Outcome outcome = SplitIntoBlocks(fetch, *std::move(bytes));
  if (disk_cache_ && outcome.status && fetch.policy == CachePolicy::kFill) {
    for (size_t i = 0; i < outcome.blocks.size(); ++i) {
      disk_cache_->InsertBlock(cache_.MakeBlockKey(fetch.layer.fingerprint, fetch.first_block + i),
                               *outcome.blocks[i]);
    }
  }
  return outcome;
}

std::optional<std::string> LayerReader::ReadFromDisk(const Fetch& fetch) const {
  if (!disk_cache_) return std::nullopt;
  std::string bytes;
  for (uint32_t number = fetch.first_block; number < fetch.end_block; ++number) {
    if (!disk_cache_->ReadBlock(cache_.MakeBlockKey(fetch.layer.fingerprint, number), bytes)) {
      return std::nullopt;
    }
  }
  return bytes;
}

Result<std::string> LayerReader::ReadFromStore(const Fetch& fetch) {
  static auto& request_count =
      RegisterCounter("wakedb_layer_reads_total", "Ranged GETs of layers.");
  static auto& byte_count =
      RegisterCounter("wakedb_layer_read_bytes_total", "Bytes read from layers.");
  const LayerId& id = fetch.layer.info->id;
  request_count.Increment();
  ++read_count_;
  Result<StoredObject> object =
      store_.GetObject(MakeLayerKey(id), fetch.range, fetch.store_context);
  // Absence never means "empty" (G4).
  if (object.HasError(ErrorCode::kNotFound)) {
    RETURN_IF_ERROR(CheckLayerIsCurrent(store_, database_id_, id, fetch.store_context));
    return MakeLayerError(id, "the object is missing");
  }
  if (!object) return std::unexpected(std::move(object).error());
  if (object->bytes.size() != fetch.range.size)
    return MakeLayerError(id, "the object is truncated");
  byte_count.Increment(fetch.range.size);
  read_bytes_ += fetch.range.size;
  return std::move(object->bytes);
}

void LayerReader::PredecodePages(const Fetch& fetch) const {
  const LayerHandle& layer = fetch.layer;
  if (fetch.predecoded_pages.size() * layer.page_size < kMinPredecodedBytes ||
      !fetch.outcome.status) {
    return;
  }
  // The blocks wait for the thread pool outside the cache's limit.
  if (GetRuntime().GetMemoryBudget().IsResidentAbove(MemoryBudget::kOptionalTransfer)) return;
  RunBlocking([&] {
    std::optional<BlockReader> reader;
    for (uint32_t previous_block = UINT32_MAX; const Fetch::Page& page : fetch.predecoded_pages) {
      if (std::exchange(previous_block, page.block_number) != page.block_number) {
        reader.emplace(layer.info->id, *layer.index, *fetch.GetBlock(page.block_number));
      }
      if (Result<PageRef> image = reader->DecodePage(page.page_number)) {
        cache_.InsertDecodedPage(layer.fingerprint, page.page_number,
                                 {*std::move(image), fetch.is_part_of_scan}, layer.page_size);
      }
    }
  });
}

}  // namespace wakedb
