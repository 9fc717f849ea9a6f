// The functions of LayerSet that read many pages at once.

#include <algorithm>
#include <deque>

#include "storage/layer/block_format.h"
#include "storage/layer/layer_set.h"

namespace wakedb {
namespace {

// A stream holds the blocks of this many chunks, each with GetTransferBufferBytes() of pages.
constexpr size_t kMaxPendingChunks = 2;
constexpr size_t kDecodeTaskBytes = 512 * kKiB;

// Each of `requests` has its block.
Status DecodeSerially(std::span<const BlockRequest> requests, std::span<PageRef> images) {
  // Consecutive pages can alternate between layers.
  std::map<const std::string*, BlockReader> readers;
  for (size_t i = 0; i < requests.size(); ++i) {
    const auto& [layer, block_number, page_number, block, fetch] = requests[i];
    BlockReader& reader =
        readers.try_emplace(block.get(), layer->info->id, *layer->index, *block).first->second;
    ASSIGN_OR_RETURN(images[i], reader.DecodePage(page_number));
  }
  return {};
}

Result<std::vector<PageRef>> DecodeInParallel(std::span<const BlockRequest> requests,
                                              uint32_t page_size) {
  std::vector<PageRef> images(requests.size());
  const size_t pages_per_task = kDecodeTaskBytes / page_size;
  const size_t task_count = (requests.size() + pages_per_task - 1) / pages_per_task;
  RETURN_IF_ERROR(RunConcurrently(task_count, kPageBatchBytes / kDecodeTaskBytes, [&](size_t task) {
    const size_t begin = task * pages_per_task;
    const size_t count = std::min(pages_per_task, requests.size() - begin);
    Status status;
    RunCpuTask(count * page_size, [&] {
      status = DecodeSerially(requests.subspan(begin, count), std::span(images).subspan(begin));
    });
    return status;
  }));
  return images;
}

// Returns how many of the first `requests` have about `max_bytes` of blocks, in multiples of
// `step_count`.
size_t CountRequestsOfChunk(std::span<const BlockRequest> requests, size_t max_bytes,
                            size_t step_count) {
  std::map<const LayerHandle*, std::vector<bool>> seen_blocks;
  size_t size_bytes = 0;
  for (size_t i = 0; i < requests.size(); ++i) {
    if (i % step_count == 0 && size_bytes > max_bytes) return i;
    const LayerIndex& index = *requests[i].layer->index;
    const uint32_t number = requests[i].block_number;
    std::vector<bool>& is_seen = seen_blocks[requests[i].layer];
    is_seen.resize(index.GetBlockCount());
    if (!is_seen[number]) size_bytes += index.GetByteRange(number, number + 1).size;
    is_seen[number] = true;
  }
  return requests.size();
}

class PageStreamer {
 public:
  PageStreamer(const OpenSnapshot& snapshot, ReadContext& context,
               const PageBatchConsumer& consumer)
      : snapshot_(snapshot),
        page_size_(snapshot.snapshot->page_size),
        pages_per_batch_(kPageBatchBytes / page_size_),
        context_(context),
        consumer_(consumer) {}

  Status StreamPages(std::span<const PageSet> page_sets) {
    for (const PageSet& pages : page_sets) {
      std::vector<PageNumber> page_numbers;
      for (auto page = pages.begin(); page != pages.end() || !page_numbers.empty();) {
        for (; page != pages.end() && page_numbers.size() < chunk_bytes_ / page_size_; ++page) {
          page_numbers.push_back(*page);
        }
        if (chunks_.size() == kMaxPendingChunks) RETURN_IF_ERROR(ConsumeOldestChunk());
        RETURN_IF_ERROR(StartChunk(page_numbers));
        chunks_.back().is_last = page == pages.end() && page_numbers.empty();
      }
    }
    while (!chunks_.empty()) RETURN_IF_ERROR(ConsumeOldestChunk());
    return {};
  }

 private:
  struct Chunk {
    PageLocator locator;
    std::vector<BlockRequest> requests;
    // Of its page set.
    bool is_last = false;
  };

  // Removes the pages of the chunk from the start of `page_numbers`.
  Status StartChunk(std::vector<PageNumber>& page_numbers) {
    Chunk& chunk = chunks_.emplace_back(Chunk{PageLocator(snapshot_)});
    ASSIGN_OR_RETURN(chunk.requests, chunk.locator.LocatePages(page_numbers, context_));
    chunk.requests.resize(CountRequestsOfChunk(chunk.requests, chunk_bytes_ + chunk_bytes_ / 8,
                                               kMaxBlockBytes / page_size_));
    page_numbers.erase(page_numbers.begin(), page_numbers.begin() + std::ssize(chunk.requests));
    snapshot_.queue->RequestBlocks(chunk.requests, CachePolicy::kBypass, context_);
    return {};
  }

  // The frames of the result are valid while `requests` have their blocks.
  Result<PageBatch> DecodeBatch(std::span<BlockRequest> requests) {
    RETURN_IF_ERROR(WaitForBlocks(*snapshot_.queue, requests, CachePolicy::kBypass, context_));
    PageBatch batch;
    ASSIGN_OR_RETURN(batch.images, DecodeInParallel(requests, page_size_));
    for (const BlockRequest& request : requests) {
      const BlockReader reader(request.layer->info->id, *request.layer->index, *request.block);
      batch.page_numbers.push_back(request.page_number);
      batch.frames.push_back(reader.FindFrame(request.page_number));
      batch.tree_ids.push_back(request.GetTree());
    }
    return batch;
  }

  // Decodes each batch while the previous one is consumed.
  Status ConsumeOldestChunk() {
    Chunk& chunk = chunks_.front();
    const size_t page_count = chunk.requests.size();
    const auto get_requests = [&](size_t begin) {
      return std::span(chunk.requests)
          .subspan(begin, std::min(pages_per_batch_, page_count - begin));
    };
    Result<PageBatch> next_batch = DecodeBatch(get_requests(0));
    for (size_t begin = 0; begin < page_count; begin += pages_per_batch_) {
      ASSIGN_OR_RETURN(PageBatch batch, std::exchange(next_batch, PageBatch()));
      const size_t end = begin + pages_per_batch_;
      batch.is_last = chunk.is_last && end >= page_count;
      TaskGroup decoder;
      if (end < page_count) decoder.SpawnTask([&] { next_batch = DecodeBatch(get_requests(end)); });
      RETURN_IF_ERROR(consumer_(batch));
      for (BlockRequest& request : get_requests(begin)) request.block = nullptr;
      YieldFiber();
    }
    chunks_.pop_front();
    return {};
  }

  const OpenSnapshot& snapshot_;
  const uint32_t page_size_;
  const size_t pages_per_batch_;
  const size_t chunk_bytes_ = GetTransferBufferBytes();
  ReadContext& context_;
  const PageBatchConsumer& consumer_;
  std::deque<Chunk> chunks_;
};

}  // namespace

Result<std::vector<PageRef>> LayerSet::ReadPages(std::span<const PageNumber> page_numbers,
                                                 CachePolicy policy, ReadContext& context) const {
  std::vector<PageRef> images;
  std::vector<PageNumber> missing_pages;
  for (const PageNumber page_number : page_numbers) {
    if (!images.emplace_back(ReadPackedPage(page_number, CachePolicy::kBypass))) {
      missing_pages.push_back(page_number);
    }
  }
  if (missing_pages.empty()) return images;
  PageLocator locator(*state_);
  ASSIGN_OR_RETURN(auto requests, locator.LocatePages(missing_pages, context));
  state_->queue->RequestBlocks(requests, policy, context);
  RETURN_IF_ERROR(WaitForBlocks(*state_->queue, requests, policy, context));
  ASSIGN_OR_RETURN(auto decoded_images, DecodeInParallel(requests, GetSnapshot()->page_size));
  for (auto decoded_image = decoded_images.begin(); PageRef & image : images) {
    if (!image) image = std::move(*decoded_image++);
  }
  return images;
}

Status LayerSet::StreamPages(std::span<const PageSet> page_sets, ReadContext& context,
                             const PageBatchConsumer& consumer) const {
  return PageStreamer(*state_, context, consumer).StreamPages(page_sets);
}

}  // namespace wakedb
