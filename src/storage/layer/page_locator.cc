#include "storage/layer/page_locator.h"

#include "runtime/time_slicer.h"
#include "storage/cached_copy_scope.h"
#include "storage/layer_key.h"

namespace wakedb {
namespace {

constexpr size_t kIndexesPerPrefetch = 32;

std::unexpected<Error> MakeTimeoutError(const FetchQueue& queue) {
  return MakeError(ErrorCode::kTimeout, "timed out reading a layer of database {}",
                   queue.GetReader().GetDatabaseId().ToString());
}

// Adds the duration of its scope to `context.wait_time`.
class WaitTimer {
 public:
  explicit WaitTimer(ReadContext& context) : context_(context) {
    if (context.handle_wait) context.handle_wait();
  }
  ~WaitTimer() { context_.wait_time += GetTime() - start_time_; }

 private:
  ReadContext& context_;
  const TimePoint start_time_ = GetTime();
};

// A query that lacks one index will soon lack others, and each would cost it a round.
void PrefetchNearbyIndexes(const OpenSnapshot& snapshot, size_t layer_index, ReadContext& context) {
  PageLocator locator(snapshot);
  const size_t first_index = layer_index - layer_index % kIndexesPerPrefetch;
  const size_t end_index = std::min(first_index + kIndexesPerPrefetch, locator.GetLayerCount());
  for (size_t i = first_index; i < end_index; ++i) {
    const LayerHandle& layer = locator.GetLayer(i);
    if (!layer.index) snapshot.queue->RequestIndex(layer, context);
  }
}

// Call it after a wait for requests, the last of which was created at `creation_time`.
void CountRound(TimePoint creation_time, ReadContext& context) {
  if (creation_time < context.round_end_time) return;
  ++context.round_count;
  context.round_end_time = GetTime();
}

}  // namespace

OpenSnapshot::OpenSnapshot(std::shared_ptr<FetchQueue> fetch_queue, StoredSnapshot stored_snapshot)
    : queue(std::move(fetch_queue)),
      snapshot(std::make_shared<const StoredSnapshot>(std::move(stored_snapshot))),
      fingerprints(snapshot->layers.size()) {
  std::ranges::transform(snapshot->layers, fingerprints.begin(), ComputeLayerFingerprint,
                         &LayerInfo::id);
}

LayerIndexRef OpenSnapshot::FindIndex(size_t layer_index) const {
  const LayerReader& reader = queue->GetReader();
  const LayerInfo& layer = snapshot->layers[layer_index];
  LayerIndexRef index = reader.FindIndex(layer, fingerprints[layer_index], snapshot->page_size);
  if (index || !has_read_bundle || !bundle->ContainsLayer(layer)) return index;
  const SharedBytes bytes = GetCache().FindBlock(bundle->GetFingerprint(), 0);
  if (!bytes) return nullptr;
  const CachedCopyScope scope;
  return reader.DecodeIndex(layer, snapshot->page_size,
                            SliceBytes(*bytes, bundle->LocateIndex(*snapshot, layer_index)));
}

bool OpenSnapshot::TryReadIndexBundle(size_t index_count) const {
  if (!bundle || !queue->GetReader().IsLocal()) return false;
  index_read_count += index_count;
  if (index_read_count < bundle->GetBreakEvenReadCount()) return false;
  index_read_count = 0;
  if (!queue->GetReader().ReadIndexBundle(*bundle)) return false;
  has_read_bundle = true;
  return true;
}

const LayerHandle& PageLocator::GetLayer(size_t layer_index) {
  const bool is_first = !first_layer_.info || GetLayerIndex(first_layer_) == layer_index;
  LayerHandle& layer = is_first ? first_layer_ : other_layers_[layer_index];
  if (layer.info) return layer;
  layer = {{snapshot_.snapshot, &snapshot_.snapshot->layers[layer_index]},
           snapshot_.fingerprints[layer_index],
           snapshot_.snapshot->page_size,
           snapshot_.FindIndex(layer_index)};
  if (!layer.index) unloaded_layers_.push_back(&layer);
  return layer;
}

std::optional<BlockRequest> PageLocator::FindPage(PageNumber page_number) {
  const std::vector<LayerInfo>& layers = snapshot_.snapshot->layers;
  if (const auto location = snapshot_.locations.FindLocation(page_number)) {
    const LayerHandle& layer = GetLayer(location->layer_index);
    if (!layer.index) return std::nullopt;
    return BlockRequest{&layer, location->block_number, page_number};
  }
  bool lacks_index = false;
  for (size_t layer_index = layers.size(); layer_index-- > 0;) {
    const LayerInfo& info = layers[layer_index];
    if (page_number < info.first_page || page_number > info.last_page) continue;
    const LayerHandle& layer = GetLayer(layer_index);
    if (!layer.index) {
      lacks_index = true;
    } else if (const std::optional<uint32_t> block_number = layer.index->FindBlock(page_number)) {
      if (lacks_index) break;
      snapshot_.locations.InsertLocation(page_number, layer_index, *block_number);
      return BlockRequest{&layer, *block_number, page_number};
    }
    if (info.IsDense()) break;
  }
  return std::nullopt;
}

std::optional<size_t> PageLocator::FindSourceLayer(PageNumber page_number) {
  const std::vector<LayerInfo>& layers = snapshot_.snapshot->layers;
  bool lacks_index = false;
  for (size_t layer_index = layers.size(); layer_index-- > 0;) {
    const LayerInfo& info = layers[layer_index];
    if (page_number < info.first_page || page_number > info.last_page) continue;
    if (!info.IsDense()) {
      const LayerIndexRef& index = GetLayer(layer_index).index;
      lacks_index |= !index;
      if (!index || !index->GetPages().FindOrdinal(page_number)) continue;
    }
    return lacks_index ? std::nullopt : std::optional(layer_index);
  }
  return std::nullopt;
}

Status PageLocator::LoadMissingIndexes(PageNumber page_number, ReadContext& context,
                                       size_t pending_pack_count) {
  if (unloaded_layers_.empty()) {
    return MakeError(ErrorCode::kCorrupt, "no layer of the snapshot at LSN {} holds page {}",
                     snapshot_.snapshot->commit.lsn, page_number);
  }
  FetchQueue& queue = *snapshot_.queue;
  if (queue.GetReader().GetDisk()) {
    const bool has_bundle = snapshot_.TryReadIndexBundle(unloaded_layers_.size());
    std::ignore = RunConcurrently(unloaded_layers_.size(), kIndexesPerPrefetch, [&](size_t index) {
      LayerHandle& layer = *unloaded_layers_[index];
      if (has_bundle) layer.index = snapshot_.FindIndex(GetLayerIndex(layer));
      if (!layer.index) layer.index = queue.GetReader().ReadLocalIndex(layer);
      return Status();
    });
  }
  std::erase_if(unloaded_layers_, [](const LayerHandle* layer) { return layer->index != nullptr; });
  if (unloaded_layers_.empty()) return {};
  const WaitTimer timer(context);
  const uint32_t request_count = context.request_count;
  std::vector<FetchRef> fetches;
  fetches.reserve(unloaded_layers_.size());
  for (const LayerHandle* layer : unloaded_layers_) {
    fetches.push_back(queue.RequestIndex(*layer, context));
  }
  if (context.priority == StorePriority::kQuery && queue.AllowsReadAhead() &&
      context.request_count > request_count) {
    PrefetchNearbyIndexes(snapshot_, GetLayerIndex(*unloaded_layers_.back()), context);
  }
  std::optional<TimePoint> last_creation_time;
  for (size_t i = 0; i < fetches.size(); ++i) {
    LayerHandle& layer = *unloaded_layers_[i];
    if (!queue.WaitForFetch(fetches[i], context.deadline, pending_pack_count)) {
      return MakeTimeoutError(queue);
    }
    if (!fetches[i]->is_complete) {
      layer.index = snapshot_.FindIndex(GetLayerIndex(layer));
      continue;
    }
    RETURN_IF_ERROR(fetches[i]->outcome.status);
    layer.index = fetches[i]->outcome.index;
    if (!fetches[i]->outcome.is_from_pack)
      last_creation_time = std::max(last_creation_time, std::optional(fetches[i]->creation_time));
  }
  // A wait for a pack is the end of the manifest's round, not another round.
  if (last_creation_time) CountRound(*last_creation_time, context);
  std::erase_if(unloaded_layers_, [](const LayerHandle* layer) { return layer->index != nullptr; });
  return {};
}

template <typename T>
Result<std::vector<T>> PageLocator::ResolvePages(
    std::optional<T> (PageLocator::*find_page)(PageNumber),
    std::span<const PageNumber> page_numbers, ReadContext& context) {
  std::vector<T> results(page_numbers.size());
  std::vector<bool> is_resolved(page_numbers.size());
  TimeSlicer slicer;
  while (true) {
    std::optional<PageNumber> unresolved_page;
    for (size_t i = 0; i < page_numbers.size(); ++i) {
      if (is_resolved[i]) continue;
      if (i % 64 == 63) slicer.YieldIfDue();
      if (std::optional<T> result = (this->*find_page)(page_numbers[i])) {
        results[i] = *std::move(result);
        is_resolved[i] = true;
      } else {
        unresolved_page = page_numbers[i];
      }
    }
    if (!unresolved_page) return results;
    RETURN_IF_ERROR(LoadMissingIndexes(*unresolved_page, context));
  }
}

Result<std::vector<BlockRequest>> PageLocator::LocatePages(std::span<const PageNumber> page_numbers,
                                                           ReadContext& context) {
  return ResolvePages(&PageLocator::FindPage, page_numbers, context);
}

Result<std::vector<size_t>> PageLocator::LocateSourceLayers(
    std::span<const PageNumber> page_numbers, ReadContext& context) {
  return ResolvePages(&PageLocator::FindSourceLayer, page_numbers, context);
}

Status WaitForBlocks(FetchQueue& queue, std::span<BlockRequest> requests, CachePolicy policy,
                     ReadContext& context, size_t pending_pack_count) {
  const auto has_block = [](const BlockRequest& request) { return request.block != nullptr; };
  for (bool may_repeat = true; !std::ranges::all_of(requests, has_block); may_repeat = false) {
    const WaitTimer timer(context);
    TimePoint last_creation_time{};
    for (BlockRequest& request : requests) {
      if (request.block) continue;
      const FetchRef fetch = std::move(request.fetch);
      if (!queue.WaitForFetch(fetch, context.deadline, pending_pack_count)) {
        return MakeTimeoutError(queue);
      }
      if (!fetch->is_complete) return {};
      last_creation_time = std::max(last_creation_time, fetch->creation_time);
      request.block = fetch->GetBlock(request.block_number);
      const Status& status = fetch->outcome.status;
      if (!request.block && (!may_repeat || status.HasError(ErrorCode::kCorrupt))) return status;
    }
    CountRound(last_creation_time, context);
    queue.RequestBlocks(requests, policy, context);
  }
  return {};
}

}  // namespace wakedb
