#include "storage/layer/layer_reader.h"

#include "runtime/memory_budget.h"
#include "storage/cache/cached_database.h"
#include "storage/cached_copy_scope.h"
#include "storage/layer/block_format.h"
#include "storage/layer/layer_download.h"
#include "storage/layer_key.h"
#include "storage/pack/wake_packs.h"

namespace wakedb {
namespace {

// In a large database, the pages beside one that a lookup misses are rarely read.
constexpr size_t kMinLargeLayerBytes = 8 * kMiB;
// The reader decodes a few pages sooner than a thread of the pool wakes up.
constexpr size_t kMinPredecodedBytes = 64 * kKiB;
// The reads of a database's first page load do not predict further ones.
constexpr Duration kInteriorPagesDelay = 1s;
// One read of a layer is no evidence of another. A load costs about as much as three such reads.
constexpr uint8_t kReadsPerInteriorPagesLoad = 2;

// Each block gets its own buffer, so that the cache can evict it by itself.
Fetch::Outcome SplitIntoBlocks(const Fetch& fetch, const SharedBytes& bytes) {
  Fetch::Outcome outcome;
  outcome.blocks.reserve(fetch.end_block - fetch.first_block);
  for (uint32_t number = fetch.first_block; number < fetch.end_block; ++number) {
    ByteRange range = fetch.layer.index->GetByteRange(number, number + 1);
    range.offset -= fetch.range.offset;
    const std::string_view block = SliceBytes(*bytes, range);
    const bool is_valid = HasValidChecksum(fetch.layer.fingerprint, number, block);
    outcome.blocks.push_back(!is_valid                       ? nullptr
                             : block.size() == bytes->size() ? bytes
                                                             : ShareBytes(std::string(block)));
    if (!is_valid && outcome.status) {
      outcome.status = MakeLayerError(fetch.layer.info->id,
                                      fmt::format("checksum mismatch in block {}", number));
    }
  }
  return outcome;
}

CacheRetention SelectRetention(const LayerHandle& layer, bool is_point_read) {
  return is_point_read && layer.info->size_bytes > kMinLargeLayerBytes ? CacheRetention::kTransient
                                                                       : CacheRetention::kNormal;
}

// A scan is limited by bandwidth and rarely repeats, so a cache would save it little.
SourceReadKind ClassifyFetch(const Fetch& fetch) {
  const bool is_bulk = fetch.policy != CachePolicy::kFill || fetch.is_part_of_scan ||
                       fetch.store_context.priority >= StorePriority::kFlush;
  return is_bulk ? SourceReadKind::kBulk : SourceReadKind::kMiss;
}

}  // namespace

LayerReader::LayerReader(ObjectStore& store, DatabaseId database_id,
                         std::shared_ptr<MemoryCache> cache, std::shared_ptr<WakePacks> packs,
                         std::shared_ptr<CachedDatabase> disk)
    : store_(store),
      database_id_(database_id),
      cache_(std::move(cache), database_id),
      packs_(std::move(packs)),
      disk_(std::move(disk)),
      source_(packs_ ? packs_->GetSource().get() : nullptr) {}

bool LayerReader::IsLocal() const {
  return (disk_ && disk_->IsLocal()) || (source_ && source_->IsNear());
}

LayerIndexRef LayerReader::FindIndex(const LayerInfo& layer, uint64_t fingerprint,
                                     uint32_t page_size) const {
  if (LayerIndexRef index = cache_.FindIndex(fingerprint)) return index;
  PackedBytes packed{.bytes = layer.inline_index};
  if (packed.bytes.empty() && packs_) packed = packs_->FindIndex(fingerprint);
  if (packed.bytes.empty()) return nullptr;
  // After an error, a fetch reads the original and reports it.
  LayerIndexRef index = DecodeIndex(layer, page_size, packed.bytes);
  if (index && packed.data) packs_->AddDecodedIndex(cache_.MakeIndexKey(fingerprint));
  return index;
}

LayerIndexRef LayerReader::DecodeIndex(const LayerInfo& layer, uint32_t page_size,
                                       std::string_view bytes) const {
  Result<LayerIndex> index = LayerIndex::DecodeIndex(layer, page_size, bytes);
  return index ? CacheIndex(*std::move(index)) : nullptr;
}

LayerIndexRef LayerReader::CacheIndex(LayerIndex decoded) const {
  auto index = std::make_shared<const LayerIndex>(std::move(decoded));
  cache_.InsertIndex(index);
  return index;
}

LayerIndexRef LayerReader::DecodeIndex(const LayerHandle& layer, const std::string& bytes,
                                       bool keeps_bytes) const {
  Result<LayerIndex> decoded = LayerIndex::DecodeIndex(*layer.info, layer.page_size, bytes);
  if (!decoded) return nullptr;
  if (keeps_bytes) decoded->SetEncodedBytes(bytes);
  return CacheIndex(*std::move(decoded));
}

LayerIndexRef LayerReader::ReadLocalIndex(const LayerHandle& layer) const {
  LayerIndexRef index;
  const auto make_acceptor = [&](bool keeps_bytes) {
    return [&, keeps_bytes](const SharedBytes& bytes) {
      return (index = DecodeIndex(layer, *bytes, keeps_bytes)) != nullptr;
    };
  };
  if (!ReadFromDisk(layer, layer.GetIndexRange(), make_acceptor(false)))
    ReadFromSource(layer, layer.GetIndexRange(), SourceReadKind::kInline, make_acceptor(true));
  return index;
}

bool LayerReader::ReadIndexBundle(const IndexBundle& bundle) const {
  const auto accept_bundle = [&](std::string bytes) {
    if (!bundle.HasValidChecksum(bytes)) return false;
    cache_.InsertBlock(bundle.GetFingerprint(), 0, ShareBytes(std::move(bytes)),
                       CacheRetention::kTransient);
    return true;
  };
  const LayerInfo& info = bundle.GetInfo();
  const ByteRange range{0, info.size_bytes};
  return (disk_ && disk_->ReadLayer(info, bundle.GetFingerprint(), range, accept_bundle)) ||
         (source_ && source_->ReadLayer(info, bundle.GetFingerprint(), range,
                                        SourceReadKind::kInline, accept_bundle));
}

SharedBytes LayerReader::ReadIndexBytesFromDisk(const LayerHandle& layer) const {
  SharedBytes index_bytes;
  ReadFromDisk(layer, layer.GetIndexRange(), [&](const SharedBytes& bytes) {
    if (LayerIndex::DecodeIndex(*layer.info, layer.page_size, *bytes)) index_bytes = bytes;
    return index_bytes != nullptr;
  });
  return index_bytes;
}

SharedBytes LayerReader::ReadLocalBlock(const LayerHandle& layer, uint32_t block_number) const {
  SharedBytes block;
  const auto accept_block = [&](const SharedBytes& bytes) {
    if (!HasValidChecksum(layer.fingerprint, block_number, *bytes)) return false;
    block = bytes;
    cache_.InsertBlock(layer.fingerprint, block_number, block,
                       SelectRetention(layer, /*is_point_read=*/true));
    return true;
  };
  const ByteRange range = layer.index->GetByteRange(block_number, block_number + 1);
  if (ReadFromDisk(layer, range, accept_block)) {
    CountDiskRead(layer);
  } else {
    ReadFromSource(layer, range, SourceReadKind::kInline, accept_block);
  }
  return block;
}

PageRef LayerReader::FindInteriorPage(const LayerHandle& layer, PageNumber page_number) const {
  if (!has_loaded_interior_pages_ || !InteriorPages::IsWorthExtracting(*layer.info)) return nullptr;
  const std::shared_ptr<const InteriorPages> pages = cache_.FindInteriorPages(layer.fingerprint);
  return pages ? pages->DecodePage(page_number, layer.page_size) : nullptr;
}

void LayerReader::CountDiskRead(const LayerHandle& layer) const {
  if (!InteriorPages::IsWorthExtracting(*layer.info) ||
      GetTime() < creation_time_ + kInteriorPagesDelay) {
    return;
  }
  std::atomic<uint8_t>& read_count =
      disk_read_counts_[layer.fingerprint % disk_read_counts_.size()];
  if (++read_count % kReadsPerInteriorPagesLoad != 0) return;
  // The database's previous awake period may have left them in the cache.
  if (!cache_.FindInteriorPages(layer.fingerprint)) {
    // Most of these pages are never read, so they take only memory that is unused.
    std::optional<InteriorPages> pages =
        disk_->ReadInteriorPages(*layer.info, [&](size_t size_bytes) {
          return cache_.HasRoomForInteriorPages(layer.fingerprint, size_bytes) &&
                 !GetRuntime().GetMemoryBudget().IsResidentAbove(MemoryBudget::kOptionalTransfer);
        });
    if (!pages) return;
    cache_.InsertInteriorPages(layer.fingerprint, *std::move(pages));
  }
  if (!has_loaded_interior_pages_) has_loaded_interior_pages_ = true;
}

bool LayerReader::ReadFromDisk(const LayerHandle& layer, ByteRange range,
                               SharedAcceptor accept_bytes) const {
  return disk_ && disk_->ReadLayer(*layer.info, layer.fingerprint, range, [&](std::string bytes) {
    const CachedCopyScope scope;
    return accept_bytes(ShareBytes(std::move(bytes)));
  });
}

bool LayerReader::ReadFromSource(const LayerHandle& layer, ByteRange range, SourceReadKind kind,
                                 SharedAcceptor accept_bytes) const {
  const auto accept_and_keep = [&](std::string fetched) {
    SharedBytes bytes = ShareBytes(std::move(fetched));
    if (const CachedCopyScope scope; !accept_bytes(bytes)) return false;
    if (!source_->IsNear()) {
      KeepOnDisk(layer, range, kind, std::move(bytes));
    } else if (disk_ && kind != SourceReadKind::kBulk) {
      // The peer serves the range as well next time, and a copy of the layer would replace it.
      disk_->RecordMiss(layer.fingerprint);
    }
    return true;
  };
  return source_ &&
         source_->ReadLayer(*layer.info, layer.fingerprint, range, kind, accept_and_keep);
}

Fetch::Outcome LayerReader::ExecuteFetch(const Fetch& fetch) {
  if (!fetch.layer.index) return ReadIndex(fetch);
  Fetch::Outcome outcome = ReadBlocks(fetch);
  const bool is_point_read =
      outcome.blocks.size() == 1 && fetch.predecoded_pages.size() <= 1 && !fetch.is_part_of_scan;
  const CacheRetention retention = SelectRetention(fetch.layer, is_point_read);
  for (size_t i = 0; fetch.policy == CachePolicy::kFill && i < outcome.blocks.size(); ++i) {
    if (!outcome.blocks[i]) continue;
    cache_.InsertBlock(fetch.layer.fingerprint, fetch.first_block + i, outcome.blocks[i],
                       retention);
  }
  return outcome;
}

Fetch::Outcome LayerReader::ReadIndex(const Fetch& fetch) {
  const LayerHandle& layer = fetch.layer;
  if (LayerIndexRef index = ReadLocalIndex(layer)) return {.index = std::move(index)};
  if (packs_) {
    // The tree pack has the indexes, and is closer to its end than a new request.
    packs_->WaitForTreePack(GetTime() + kMaxWakePackWait);
    LayerIndexRef index = FindIndex(*layer.info, layer.fingerprint, layer.page_size);
    if (index) return {.index = std::move(index), .is_from_pack = true};
  }
  LayerIndexRef copied_index;
  const auto accept_index = [&](const SharedBytes& bytes) {
    return (copied_index = DecodeIndex(layer, *bytes, /*keeps_bytes=*/true)) != nullptr;
  };
  if (ReadFromSource(layer, fetch.range, ClassifyFetch(fetch), accept_index))
    return {.index = std::move(copied_index)};
  Result<std::string> bytes = ReadFromStore(fetch);
  if (!bytes) return {.status = std::unexpected(bytes.error())};
  Result<LayerIndex> index = LayerIndex::DecodeIndex(*layer.info, layer.page_size, *bytes);
  if (!index) return {.status = std::unexpected(index.error())};
  KeepOnDisk(fetch.layer, fetch.range, ClassifyFetch(fetch), ShareBytes(*bytes));
  index->SetEncodedBytes(*std::move(bytes));
  return {.index = CacheIndex(*std::move(index))};
}

Fetch::Outcome LayerReader::ReadBlocks(const Fetch& fetch) {
  Fetch::Outcome outcome;
  const auto accept_blocks = [&](const SharedBytes& bytes) {
    outcome = SplitIntoBlocks(fetch, bytes);
    return outcome.status.has_value();
  };
  if (ReadFromDisk(fetch.layer, fetch.range, accept_blocks)) {
    if (ClassifyFetch(fetch) == SourceReadKind::kMiss) CountDiskRead(fetch.layer);
    return outcome;
  }
  if (ReadFromSource(fetch.layer, fetch.range, ClassifyFetch(fetch), accept_blocks)) return outcome;
  Result<std::string> fetched = ReadFromStore(fetch);
  if (!fetched) return {.status = std::unexpected(std::move(fetched).error())};
  SharedBytes bytes = ShareBytes(*std::move(fetched));
  outcome = SplitIntoBlocks(fetch, bytes);
  if (outcome.status) KeepOnDisk(fetch.layer, fetch.range, ClassifyFetch(fetch), std::move(bytes));
  return outcome;
}

void LayerReader::KeepOnDisk(const LayerHandle& layer, ByteRange range, SourceReadKind kind,
                             SharedBytes bytes) const {
  if (disk_ && kind != SourceReadKind::kBulk)
    disk_->KeepFetchedRange(*layer.info, layer.fingerprint, range.offset, std::move(bytes));
}

Result<std::string> LayerReader::ReadFromStore(const Fetch& fetch) {
  ++read_count_;
  Result<std::string> bytes = DownloadLayerRange(store_, database_id_, fetch.layer.info->id,
                                                 fetch.range, fetch.store_context);
  if (bytes) read_bytes_ += fetch.range.size;
  return bytes;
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
