#pragma once

#include <functional>
#include <vector>

#include "storage/layer/fetch_queue.h"
#include "storage/layer/layer_builder.h"

namespace wakedb {

// Builds layers one after another, compressing and uploading in parallel. One fiber uses it.
class LayerWriter {
 public:
  struct Parameters {
    StorageId database_id;
    Epoch epoch = 0;
    Lsn lsn = 0;
    uint32_t page_size = 0;
    // 0 if it is not known.
    PageNumber database_page_count = 0;
    // Whether the pages are the whole database in order. Later pages then tell the trees of earlier
    // ones, and a layer that ends too early to be grouped is *provisional*.
    bool is_whole_database = false;
    TimePoint deadline = kNoDeadline;
    StorePriority priority = StorePriority::kBackground;
    // If set, a PUT that keeps failing ends once others need this memory.
    const TransferPermit* monitored_permit = nullptr;
    // If set, caches the index of each new layer.
    const LayerCache* cache = nullptr;
    // If set, is offered each new layer.
    CachedDatabase* disk = nullptr;
    // Stored after the index of the first layer, or in an object of its own if there is no layer.
    std::string trailer;
  };

  LayerWriter(ObjectStore& store, TransferLimits& limits, const StorageOptions& options,
              const Parameters& parameters);

  // Adds the pages to the current layer, and ends that layer if `batch.is_last`.
  Status AppendBatch(const PageBatch& batch);
  // Ends the current layer if it has pages, and waits for all uploads.
  Result<std::vector<LayerInfo>> FinishLayers();
  // These try to delete layers written so far. No manifest may list them.
  void DeleteLayers() { DeleteObjects(layers_); }
  void DeleteProvisionalLayers() { DeleteObjects(provisional_layers_); }

  // The layers among the result that are in page order, and should be rewritten with GetLabeler().
  const std::vector<LayerInfo>& GetProvisionalLayers() const { return provisional_layers_; }
  const TreeLabeler& GetLabeler() const { return builder_.GetLabeler(); }

  // Where the trailer is, after FinishLayers().
  const LayerId& GetTrailerObjectId() const { return layers_.empty() ? id_ : layers_.front().id; }
  uint64_t GetTrailerOffset() const { return layers_.empty() ? 0 : layers_.front().size_bytes; }

 private:
  void DeleteObjects(std::span<const LayerInfo> layers);
  LayerId GenerateLayerId() const;
  void EndLayer();
  void UploadLayer(const LayerId& id, SharedBytes bytes);
  StoreContext MakeStoreContext(TimePoint deadline) const;

  ObjectStore& store_;
  TransferLimits& limits_;
  const Parameters parameters_;

  LayerBuilder builder_;
  bool has_last_page_ = false;
  // The object that holds only the trailer.
  LayerId id_;
  std::vector<LayerInfo> layers_;
  std::vector<LayerInfo> provisional_layers_;
  Status upload_status_;
  TaskGroup uploads_;
};

}  // namespace wakedb
