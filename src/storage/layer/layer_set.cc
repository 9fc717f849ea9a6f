#include "storage/layer/layer_set.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "storage/cache/cached_database.h"
#include "storage/layer/block_format.h"
#include "storage/layer/read_ahead.h"
#include "storage/layer/tree_prefetch.h"
#include "storage/pack/page_codec.h"
#include "storage/pack/wake_packs.h"

namespace wakedb {

bool LayerSet::IsOnLocalDisk() const {
  const CachedDatabase* const disk = state_->queue->GetReader().GetDisk();
  return disk != nullptr && disk->IsLocal();
}

const PackedPage* LayerSet::FindCurrentPage(const PackDirectory& directory,
                                            PageNumber page_number) const {
  const PackedPage* const page = directory.FindPage(page_number);
  if (!page) return nullptr;
  const PackedLayer* const source = &directory.layers[page->layer_index];
  for (size_t layer_index = GetSnapshot()->layers.size(); layer_index-- > 0;) {
    const LayerInfo& layer = GetSnapshot()->layers[layer_index];
    if (page_number < layer.first_page || page_number > layer.last_page) continue;
    // Until a compaction, the pack's layers are a prefix of the snapshot's.
    const bool has_same_index =
        layer_index < directory.layers.size() &&
        directory.layers[layer_index].fingerprint == state_->fingerprints[layer_index];
    const PackedLayer* const packed_layer =
        has_same_index ? &directory.layers[layer_index]
                       : directory.FindLayer(state_->fingerprints[layer_index]);
    if (packed_layer == source) return page;
    if (packed_layer && packed_layer > source) continue;  // The pack states that it lacks the page.
    const LayerIndexRef index = layer.IsDense() ? nullptr : state_->FindIndex(layer_index);
    if (!index || index->GetPages().FindOrdinal(page_number)) break;
  }
  return nullptr;
}

LayerSet::PackedImage LayerSet::FindPackedImage(PageNumber page_number) const {
  WakePacks* const packs = GetPacks();
  if (!packs) return {};
  for (const PackKind kind : kPackKinds) {
    const auto directory = packs->GetDirectory(kind);
    const PackedPage* const page = directory ? FindCurrentPage(*directory, page_number) : nullptr;
    if (!page) continue;
    if (const SharedBytes data = packs->FindData(kind, *directory)) {
      return {{data, std::string_view(*data).substr(page->offset, page->size)},
              directory->layers[page->layer_index].fingerprint};
    }
  }
  return {};
}

PageRef LayerSet::ReadPackedPage(PageNumber page_number, CachePolicy policy) const {
  const PackedImage packed = FindPackedImage(page_number);
  if (!packed.data) return nullptr;
  const LayerCache& cache = state_->GetCache();
  if (PageRef image = cache.FindDecodedPage(packed.fingerprint, page_number)) return image;
  PageRef image = DecodePackedPage(packed.bytes, GetSnapshot()->page_size);
  if (image && policy == CachePolicy::kFill) {
    cache.InsertDecodedPage(packed.fingerprint, page_number, {image}, GetSnapshot()->page_size);
  }
  return image;
}

Result<PageRef> LayerSet::DecodePage(const BlockRequest& request, CachePolicy policy) const {
  const LayerHandle& layer = *request.layer;
  BlockReader reader(layer.info->id, *layer.index, *request.block);
  const auto decode_and_cache = [&](PageNumber page_number) -> Result<PageRef> {
    ASSIGN_OR_RETURN(PageRef image, reader.DecodePage(page_number));
    state_->GetCache().InsertDecodedPage(layer.fingerprint, page_number, {image}, layer.page_size);
    return image;
  };
  if (layer.index->HasBlockFrames()) {
    // Each of the other pages would cost another decoding of the whole block.
    const uint32_t page_count = layer.index->GetGroups().front().pages_per_block;
    for (const PageNumber page_number :
         layer.index->GetPages().ListPages(request.block_number * page_count, page_count)) {
      if (page_number != request.page_number) RETURN_IF_ERROR(decode_and_cache(page_number));
    }
  }
  return policy == CachePolicy::kFill ? decode_and_cache(request.page_number)
                                      : reader.DecodePage(request.page_number);
}

PageRef LayerSet::FindCachedPage(PageNumber page_number) const {
  if (PageRef image = ReadPackedPage(page_number, CachePolicy::kFill)) return image;
  // Each pass of runahead asks again for the pages that the earlier ones requested.
  if (state_->queue->IsPrefetching(page_number)) return nullptr;
  PageLocator locator(*state_);
  std::optional<BlockRequest> request = locator.FindPage(page_number);
  if (!request) return nullptr;
  const uint64_t fingerprint = request->layer->fingerprint;
  if (PageRef image = state_->GetCache().FindDecodedPage(fingerprint, page_number)) return image;
  if (PageRef image = state_->queue->GetReader().FindInteriorPage(*request->layer, page_number)) {
    state_->GetCache().InsertDecodedPage(fingerprint, page_number, {image},
                                         request->layer->page_size);
    return image;
  }
  request->block = state_->GetCache().FindBlock(fingerprint, request->block_number);
  return request->block ? DecodePage(*request, CachePolicy::kFill).value_or(nullptr) : nullptr;
}

bool LayerSet::MayShareTree(PageNumber first_page, PageNumber second_page) const {
  PageLocator locator(*state_);
  const std::optional<BlockRequest> first = locator.FindPage(first_page);
  const std::optional<BlockRequest> second = locator.FindPage(second_page);
  return !first || !second || !IsRootPage(first->GetTree()) || !IsRootPage(second->GetTree()) ||
         first->GetTree() == second->GetTree();
}

std::vector<PageNumber> LayerSet::SelectReadAheadPages(
    std::span<const PageNumber> page_numbers) const {
  if (!state_->queue->AllowsReadAhead()) return {};
  PageLocator locator(*state_);
  return SelectPagesOfFewLayers(locator, page_numbers);
}

Result<DecodedPage> LayerSet::ReadPage(PageNumber page_number, ReadContext& context) const {
  WakePacks* const packs = GetPacks();
  if (packs) packs->BeginRead(page_number);
  const absl::Cleanup end_read = [packs] {
    if (packs) packs->EndRead();
  };
  if (page_number == 1 && packs) RETURN_IF_ERROR(WaitForFirstPack(context));
  FetchQueue& queue = *state_->queue;
  PageLocator locator(*state_);
  // Each repetition follows the arrival of indexes or of a pack. The caller caches the result.
  while (true) {
    // Loaded first, so that a pack that arrives after the search ends the wait at once.
    const size_t pack_count = packs ? packs->GetPendingFetchCount() : 0;
    if (PageRef image = ReadPackedPage(page_number, CachePolicy::kBypass))
      return DecodedPage{image};
    std::optional<BlockRequest> request = locator.FindPage(page_number);
    if (!request) {
      RETURN_IF_ERROR(locator.LoadMissingIndexes(page_number, context, pack_count));
      continue;
    }
    const uint64_t fingerprint = request->layer->fingerprint;
    if (DecodedPage page = state_->GetCache().TakeDecodedPage(fingerprint, page_number); page.image)
      return page;
    if (PageRef image = queue.GetReader().FindInteriorPage(*request->layer, page_number))
      return DecodedPage{image};
    queue.ReadLocalBlock(*request, context);
    if (context.is_local_only && !request->block) {
      request->block = state_->GetCache().FindBlock(fingerprint, request->block_number);
      if (!request->block)
        return MakeError(ErrorCode::kTimeout, "page {} is not on this node", page_number);
    }
    const uint32_t request_count = context.request_count;
    queue.RequestBlocks({&*request, 1}, CachePolicy::kFill, context);
    context.has_unrequested_miss |= context.request_count > request_count;
    if (!request->block) ReadAhead(locator, *request, context);
    RETURN_IF_ERROR(WaitForBlocks(queue, {&*request, 1}, CachePolicy::kFill, context, pack_count));
    if (!request->block) continue;
    ASSIGN_OR_RETURN(PageRef image, DecodePage(*request, CachePolicy::kBypass));
    return DecodedPage{std::move(image)};
  }
}

void LayerSet::ReadAhead(PageLocator& locator, const BlockRequest& miss,
                         ReadContext& context) const {
  FetchQueue& queue = *state_->queue;
  if (!queue.AllowsReadAhead() || context.is_cache_thrashing) return;
  std::vector<BlockRequest> requests = SelectReadAheadBlocks(
      locator, miss, std::max(context.serial_miss_count, context.blocking_miss_count));
  if (!requests.empty() && !queue.IsFull())
    queue.RequestBlocks(requests, CachePolicy::kFill, context);
}

Status LayerSet::WaitForFirstPack(ReadContext& context) const {
  const TimePoint start_time = GetTime();
  const TimePoint deadline = std::min(context.deadline, start_time + kMaxWakePackWait);
  const bool is_ready = GetPacks()->WaitForAnyPack(deadline);
  context.wait_time += GetTime() - start_time;
  if (is_ready || deadline < context.deadline) return {};
  return MakeError(ErrorCode::kTimeout, "timed out waiting for a wake pack with page 1");
}

void LayerSet::PrefetchPages(std::span<const PageNumber> page_numbers, ReadContext& context) const {
  if (page_numbers.empty() || state_->queue->IsFull()) return;
  PageLocator locator(*state_);
  std::vector<BlockRequest> requests;
  requests.reserve(page_numbers.size());
  std::vector<PageNumber> unlocated_pages;
  for (const PageNumber page_number : page_numbers) {
    if (FindPackedImage(page_number).data) continue;
    if (std::optional<BlockRequest> request = locator.FindPage(page_number)) {
      requests.push_back(*std::move(request));
    } else {
      unlocated_pages.push_back(page_number);
    }
  }
  if (context.tree_demand != nullptr && !context.is_cache_thrashing &&
      state_->queue->AllowsReadAhead()) {
    AppendWholeTrees(locator, state_->queue->GetMaxWholeTreeBytes(), *context.tree_demand,
                     requests);
  }
  state_->queue->RequestBlocks(requests, CachePolicy::kFill, context);
  if (unlocated_pages.empty()) return;
  // The caller sees the fetches of their indexes and blocks as one request.
  ++context.request_count;
  context.local_request_count += state_->queue->GetReader().IsLocal();
  // The fiber can outlive the caller, so it must not copy `context.handle_wait`.
  SpawnFiber([state = state_, page_numbers = std::move(unlocated_pages),
              late_context = ReadContext{context.deadline, context.priority},
              handle_completion = context.handle_completion]() mutable {
    PageLocator late_locator(*state);
    // The read that needs one of the pages reports any error.
    if (auto late_requests = late_locator.LocatePages(page_numbers, late_context)) {
      state->queue->RequestBlocks(*late_requests, CachePolicy::kFill, late_context);
      std::ignore = WaitForBlocks(*state->queue, *late_requests, CachePolicy::kFill, late_context);
    }
    if (handle_completion) handle_completion();
  });
}

Result<std::vector<size_t>> LayerSet::FindSourceLayers(std::span<const PageNumber> page_numbers,
                                                       ReadContext& context) const {
  return PageLocator(*state_).LocateSourceLayers(page_numbers, context);
}

Result<std::vector<TreeId>> LayerSet::FindTrees(std::span<const PageNumber> page_numbers,
                                                ReadContext& context) const {
  PageLocator locator(*state_);
  ASSIGN_OR_RETURN(const auto requests, locator.LocatePages(page_numbers, context));
  std::vector<TreeId> tree_ids(requests.size());
  std::ranges::transform(requests, tree_ids.begin(), &BlockRequest::GetTree);
  return tree_ids;
}

Result<std::vector<LayerIndexRef>> LayerSet::ReadIndexes(std::span<const size_t> layer_indexes,
                                                         ReadContext& context) const {
  PageLocator locator(*state_);
  const auto get_index = [&](size_t layer_index) { return locator.GetLayer(layer_index).index; };
  if (std::ranges::count(layer_indexes, LayerIndexRef(), get_index) > 0) {
    RETURN_IF_ERROR(locator.LoadMissingIndexes(0, context));
  }
  std::vector<LayerIndexRef> indexes(layer_indexes.size());
  std::ranges::transform(layer_indexes, indexes.begin(), get_index);
  return indexes;
}

SharedBytes LayerSet::ReadIndexBytesFromDisk(size_t layer_index) const {
  PageLocator locator(*state_);
  return state_->queue->GetReader().ReadIndexBytesFromDisk(locator.GetLayer(layer_index));
}

Result<std::vector<PageSet>> LayerSet::ReadPageSets(ReadContext& context) const {
  const std::vector<LayerInfo>& layers = GetSnapshot()->layers;
  std::vector<size_t> sparse_layers;
  for (size_t i = 0; i < layers.size(); ++i) {
    if (!layers[i].IsDense()) sparse_layers.push_back(i);
  }
  ASSIGN_OR_RETURN(const auto indexes, ReadIndexes(sparse_layers, context));
  std::vector<PageSet> page_sets;
  page_sets.reserve(layers.size());
  for (auto index = indexes.begin(); const LayerInfo& layer : layers) {
    page_sets.push_back(layer.IsDense() ? MakePageRange(layer.first_page, layer.last_page)
                                        : (*index++)->GetPages().BuildPageSet());
  }
  return page_sets;
}

}  // namespace wakedb
