#include "storage/layer_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "base/metrics.h"
#include "storage/btree_page.h"
#include "storage/layer_key.h"

namespace wakedb {
namespace {

constexpr size_t kMaxInlineIndexBytes = 2 * kKiB;
constexpr size_t kCompressionTaskBytes = kMaxBlockBytes;
constexpr Duration kUploadTimeout = 120s;
constexpr Duration kDeleteTimeout = 10s;
constexpr size_t kDeleteConcurrency = 16;
constexpr size_t kIndexBlockDivisor = 4;

// Rows that were inserted together, and their overflow pages, are adjacent in the file and are
// often read together. Index pages are not, so a layer that is mostly those gets smaller blocks
// (journal/page-and-block-size.md).
uint32_t ChoosePagesPerBlock(const PageBatch& first_batch,
                             const LayerWriter::Parameters& parameters) {
  const size_t index_page_count =
      std::ranges::count_if(first_batch.images, [&](const PageRef& image) {
        const auto page = BtreePage::ParseImage(0, {image.get(), parameters.page_size});
        return page && !page->IsTable();
      });
  const bool is_mostly_index = 4 * index_page_count > 3 * first_batch.images.size();
  const size_t block_bytes = parameters.block_bytes / (is_mostly_index ? kIndexBlockDivisor : 1);
  // A power of two, so that no block spans two batches.
  return std::bit_floor(std::clamp<size_t>(block_bytes, parameters.page_size, kMaxBlockBytes)) /
         parameters.page_size;
}

}  // namespace

LayerWriter::LayerWriter(ObjectStore& store, TransferLimits& limits, const Parameters& parameters)
    : store_(store), limits_(limits), parameters_(parameters) {}

Status LayerWriter::AppendBatch(const PageBatch& batch) {
  if (blocks_.empty()) {
    id_ = GenerateLayerId();
    pages_per_block_ = ChoosePagesPerBlock(batch, parameters_);
  }
  WAKEDB_CHECK(pages_.cardinality() % pages_per_block_ == 0);
  pages_.addMany(batch.page_numbers.size(), batch.page_numbers.data());
  CompressBatch(batch);
  if (batch.is_last) EndLayer();
  return upload_status_;
}

void LayerWriter::CompressBatch(const PageBatch& batch) {
  const size_t page_size = parameters_.page_size;
  const size_t page_count = batch.images.size();
  const size_t first_block = blocks_.size();
  blocks_.resize(first_block + (page_count + pages_per_block_ - 1) / pages_per_block_);
  const auto compress_pages = [&](size_t begin, size_t end) {
    std::string images;
    for (size_t i = begin; i < end; ++i) {
      images.append(batch.images[i].get(), page_size);
      if ((i + 1) % pages_per_block_ != 0 && i + 1 != end) continue;
      const size_t block_number = first_block + i / pages_per_block_;
      blocks_[block_number] = EncodeBlock(id_, block_number, images);
      images.clear();
    }
  };
  const size_t pages_per_task = kCompressionTaskBytes / page_size;
  TaskGroup tasks;
  for (size_t begin = 0; begin < page_count; begin += pages_per_task) {
    const size_t end = std::min(begin + pages_per_task, page_count);
    tasks.SpawnTask([&, begin, end] {
      RunCpuTask((end - begin) * page_size, [&] { compress_pages(begin, end); });
    });
  }
}

LayerId LayerWriter::GenerateLayerId() const {
  return {parameters_.database_id, parameters_.epoch, GenerateRandom(), parameters_.lsn};
}

void LayerWriter::EndLayer() {
  if (blocks_.empty()) return;
  const PageSet pages = std::exchange(pages_, PageSet());
  auto index = std::make_shared<LayerIndex>(
      LayerIndex{parameters_.page_size, pages_per_block_, PageRuns(pages)});
  index->block_offsets.reserve(blocks_.size() + 1);
  for (const std::string& block : blocks_) {
    index->block_offsets.push_back(index->block_offsets.back() + block.size());
  }
  std::string encoded_index;
  std::string bytes;
  RunCpuTask(index->block_offsets.back(), [&] {
    encoded_index = EncodeLayerIndex(id_, *index);
    bytes.reserve(index->block_offsets.back() + encoded_index.size());
    for (std::string& block : blocks_) bytes += std::exchange(block, {});
    bytes += encoded_index;
  });
  blocks_.clear();
  layers_.push_back({.id = id_,
                     .lsn = parameters_.lsn,
                     .first_page = pages.minimum(),
                     .last_page = pages.maximum(),
                     .size_bytes = bytes.size(),
                     .page_count = static_cast<uint32_t>(pages.cardinality()),
                     .index_size_bytes = static_cast<uint32_t>(encoded_index.size())});
  if (encoded_index.size() <= kMaxInlineIndexBytes) layers_.back().inline_index = encoded_index;
  if (parameters_.fetcher) parameters_.fetcher->CacheIndex(id_, std::move(index));
  if (layers_.size() == 1) bytes += parameters_.trailer;

  // Without a free permit the writer waits for its own PUT, and so holds only one layer.
  if (!limits_.background_uploads.AcquirePermit(GetTime())) {
    UploadLayer(id_, ShareBytes(std::move(bytes)));
    return;
  }
  uploads_.SpawnTask([this, id = id_, object = ShareBytes(std::move(bytes))] {
    UploadLayer(id, object);
    limits_.background_uploads.ReleasePermit();
  });
}

void LayerWriter::UploadLayer(const LayerId& id, SharedBytes bytes) {
  static auto& layer_count = RegisterCounter("wakedb_layer_writes_total", "Layers uploaded.");
  static auto& byte_count =
      RegisterCounter("wakedb_layer_written_bytes_total", "Bytes of layers uploaded.");
  // The name is new (G4), so the PUT needs no condition.
  const Result<std::string> etag =
      store_.PutObject(MakeLayerKey(id), bytes, {}, MakeStoreContext(kUploadTimeout));
  if (etag) {
    layer_count.Increment();
    byte_count.Increment(bytes->size());
  } else if (upload_status_) {
    // A layer that no manifest lists has no effect, whether or not it landed.
    const ErrorCode code =
        etag.HasError(ErrorCode::kOutcomeUnknown) ? ErrorCode::kUnavailable : etag.error().code;
    upload_status_ = std::unexpected(Error{code, etag.error().message});
  }
}

Result<std::vector<LayerInfo>> LayerWriter::FinishLayers() {
  EndLayer();
  if (layers_.empty() && !parameters_.trailer.empty()) {
    id_ = GenerateLayerId();
    UploadLayer(id_, ShareBytes(parameters_.trailer));
  }
  uploads_.JoinAll();
  RETURN_IF_ERROR(upload_status_);
  return layers_;
}

void LayerWriter::DeleteLayers() {
  uploads_.JoinAll();
  const Status status = RunConcurrently(layers_.size(), kDeleteConcurrency, [&](size_t i) {
    return store_.DeleteObject(MakeLayerKey(layers_[i].id), MakeStoreContext(kDeleteTimeout));
  });
  if (!status) {
    spdlog::warn("layer_cleanup_failed database_id={} error={:?}",
                 parameters_.database_id.ToString(), status.error().message);
  }
}

StoreContext LayerWriter::MakeStoreContext(Duration timeout) const {
  return {.deadline = std::min(parameters_.deadline, GetTime() + timeout),
          .priority = parameters_.priority,
          .tenant = parameters_.database_id.low};
}

}  // namespace wakedb
