#include "storage/layer/layer_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/metrics.h"
#include "storage/cache/cached_database.h"
#include "storage/layer_key.h"

namespace wakedb {
namespace {

constexpr size_t kMaxInlineIndexBytes = 2 * kKiB;
constexpr Duration kDeleteTimeout = 10s;
constexpr size_t kDeleteConcurrency = 16;

}  // namespace

LayerWriter::LayerWriter(ObjectStore& store, TransferLimits& limits, const StorageOptions& options,
                         const Parameters& parameters)
    : store_(store),
      limits_(limits),
      parameters_(parameters),
      builder_(parameters.page_size,
               ChooseLayoutPolicy(options, parameters.page_size, parameters.database_page_count)) {}

Status LayerWriter::AppendBatch(const PageBatch& batch) {
  builder_.AppendBatch(batch);
  has_last_page_ = batch.page_numbers.back() == parameters_.database_page_count;
  if (batch.is_last) EndLayer();
  return upload_status_;
}

LayerId LayerWriter::GenerateLayerId() const {
  return {parameters_.database_id, parameters_.epoch, GenerateRandom(), parameters_.lsn};
}

void LayerWriter::EndLayer() {
  if (builder_.IsEmpty()) return;
  const LayerId id = GenerateLayerId();
  const bool is_provisional =
      parameters_.is_whole_database && !has_last_page_ && builder_.HasUnlabelledPages();
  auto [bytes, index, pages] =
      builder_.FinishLayer(id, is_provisional ? LayerOrder::kPage : LayerOrder::kKey);
  LayerInfo& layer =
      layers_.emplace_back(LayerInfo{.id = id,
                                     .lsn = parameters_.lsn,
                                     .first_page = pages.minimum(),
                                     .last_page = pages.maximum(),
                                     .size_bytes = bytes.size(),
                                     .page_count = static_cast<uint32_t>(pages.cardinality()),
                                     .index_size_bytes = static_cast<uint32_t>(index.size())});
  if (index.size() <= kMaxInlineIndexBytes) layer.inline_index = index;
  if (is_provisional) provisional_layers_.push_back(layer);
  Result<LayerIndex> decoded_index = LayerIndex::DecodeIndex(layer, parameters_.page_size, index);
  if (!decoded_index) {
    upload_status_ = std::unexpected(decoded_index.error());
    return;
  }
  if (parameters_.cache) {
    if (layer.inline_index.empty()) decoded_index->SetEncodedBytes(index);
    parameters_.cache->InsertIndex(std::make_shared<const LayerIndex>(*std::move(decoded_index)));
  }
  if (layers_.size() == 1) bytes += parameters_.trailer;

  // Without a free permit the writer waits for its own PUT, and so holds only one layer.
  TransferPermit permit = limits_.background_uploads.ReserveBytes(bytes.size(), GetTime());
  if (!permit) {
    UploadLayer(id, ShareBytes(std::move(bytes)));
    return;
  }
  uploads_.SpawnTask(
      [this, id, object = ShareBytes(std::move(bytes)), permit = std::move(permit)]() mutable {
        UploadLayer(id, std::move(object));
        permit = {};
      });
}

void LayerWriter::UploadLayer(const LayerId& id, SharedBytes bytes) {
  static auto& layer_count = RegisterCounter("wakedb_layer_writes_total", "Layers uploaded.");
  static auto& byte_count =
      RegisterCounter("wakedb_layer_written_bytes_total", "Bytes of layers uploaded.");
  const StallMonitor monitor(parameters_.monitored_permit);
  StoreContext context = MakeUploadContext(MakeStoreContext(kNoDeadline));
  context.stop_token = monitor.GetStopToken();
  // The name is new (G4), so the PUT needs no condition.
  const Result<std::string> etag = store_.PutObject(MakeLayerKey(id), bytes, {}, context);
  if (etag) {
    layer_count.Increment();
    byte_count.Increment(bytes->size());
    const auto layer = std::ranges::find(layers_, id, &LayerInfo::id);
    if (parameters_.disk && layer != layers_.end())
      parameters_.disk->KeepWrittenLayer(*layer, bytes);
  } else if (upload_status_) {
    // A layer that no manifest lists has no effect, whether or not it landed.
    const ErrorCode code =
        etag.HasError(ErrorCode::kOutcomeUnknown) ? ErrorCode::kUnavailable : etag.error().code;
    upload_status_ = std::unexpected(Error{code, etag.error().message});
  }
}

Result<std::vector<LayerInfo>> LayerWriter::FinishLayers() {
  has_last_page_ = true;
  EndLayer();
  if (layers_.empty() && !parameters_.trailer.empty()) {
    id_ = GenerateLayerId();
    UploadLayer(id_, ShareBytes(parameters_.trailer));
  }
  uploads_.JoinAll();
  RETURN_IF_ERROR(upload_status_);
  return layers_;
}

void LayerWriter::DeleteObjects(std::span<const LayerInfo> layers) {
  uploads_.JoinAll();
  const Status status = RunConcurrently(layers.size(), kDeleteConcurrency, [&](size_t i) {
    return store_.DeleteObject(MakeLayerKey(layers[i].id),
                               MakeStoreContext(GetTime() + kDeleteTimeout));
  });
  if (!status) {
    spdlog::warn("layer_cleanup_failed database_id={} error={:?}",
                 parameters_.database_id.ToString(), status.error().message);
  }
}

StoreContext LayerWriter::MakeStoreContext(TimePoint deadline) const {
  return {.deadline = std::min(parameters_.deadline, deadline),
          .priority = parameters_.priority,
          .tenant = parameters_.database_id.low};
}

}  // namespace wakedb
