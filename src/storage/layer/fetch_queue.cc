#include "storage/layer/fetch_queue.h"

#include <algorithm>
#include <numeric>

#include "runtime/memory_budget.h"
#include "runtime/worker_load.h"
#include "storage/pack/wake_packs.h"

namespace wakedb {
namespace {

constexpr uint32_t kIndexPosition = UINT32_MAX - 1;

// A request continues after its reader's deadline, so that the reader's retry finds the result.
constexpr Duration kMinFetchTimeout = 5s;
constexpr Duration kMaxFetchTimeout = 60s;
// Covers the first requests of an application, which are hedged early (journal/hedging.md).
constexpr Duration kWakeDuration = 2s;

// The budget of a lane. 1 GB/s for 50 ms is in flight.
constexpr size_t kMaxRunningBytes = 48 * kMiB;
constexpr size_t kMaxRunningCount = 4096;
// Beyond this, prefetches are dropped.
constexpr size_t kMaxQueuedCount = 32768;
// With their fibers and buffers, that many fetches take over 100 MiB outside the cache's limit. So
// memory pressure divides these three limits.
constexpr size_t kMemoryPressureDivisor = 32;

// Receiving this much costs less than another request.
constexpr size_t kMaxGapBytes = 32 * kKiB;
// In a wide round a request also needs a new connection, so gaps within a group may be larger.
constexpr size_t kGapBytesPerRequest = 256;
constexpr size_t kMaxWideGapBytes = 64 * kKiB;
// The size of a fetch grows between these bounds so that a range takes about this many.
constexpr size_t kMinFetchLimitBytes = 256 * kKiB;
constexpr size_t kMaxFetchLimitBytes = 1 * kMiB;
constexpr size_t kFetchesPerRange = 32;
// A layer of this size is fetched whole.
constexpr size_t kMaxWholeLayerBytes = 48 * kKiB;
// Bound the overflow pages that are fetched with a leaf, and with an earlier page of their chain.
constexpr size_t kMaxLeafOverflowBytes = 64 * kKiB;
constexpr size_t kMaxChainBytes = 8 * kMiB;
// A longer list is a scan, which often reads no overflow page.
constexpr size_t kMaxLookupRequestCount = 1024;

// A round of this many requests would lose more time in other workers' queues than it saves its
// own.
constexpr size_t kMaxUnspreadRequestCount = 4;
constexpr size_t kWideRoundRequestCount = 16;
// More requests than this are a burst, which is limited by its worker's CPU. It postpones its
// hedges by its CPU time (journal/wake-storm.md).
constexpr size_t kBurstRequestCount = 64;
constexpr Duration kCpuTimePerRequest = 250us;
constexpr Duration kMaxHedgePostponement = 50ms;

size_t GetLimitDivisor() {
  return GetRuntime().GetMemoryBudget().IsResidentAbove(MemoryBudget::kOptionalTransfer)
             ? kMemoryPressureDivisor
             : 1;
}

// A burst uses the CPU time and the idle connections of all workers with its reader's priority.
// A long statement keeps its own worker busy, so that one is left out.
size_t SelectBurstWorker(size_t reader_worker_index) {
  const size_t shared_count = GetRuntime().GetSharedWorkerCount();
  if (reader_worker_index < shared_count) return GenerateRandom() % shared_count;
  const size_t count = GetRuntime().GetLowPriorityWorkerCount();
  if (count < 2) return reader_worker_index;
  return shared_count +
         (reader_worker_index - shared_count + 1 + GenerateRandom() % (count - 1)) % count;
}

}  // namespace

// Turns one list of blocks into fetches. It needs the queue's mutex for its whole life, which the
// thread safety analysis cannot express.
class FetchQueue::Coalescer {
 public:
  Coalescer(FetchQueue& queue, std::span<BlockRequest> requests, CachePolicy policy,
            ReadContext& context)
      : queue_(queue),
        requests_(requests),
        policy_(policy),
        context_(context),
        max_fetch_bytes_(
            std::clamp(requests.size() * requests.front().layer->page_size / 2 / kFetchesPerRange,
                       kMinFetchLimitBytes, kMaxFetchLimitBytes)) {}

  // `order` has the indexes of the requests, by layer and block. Queues the new fetches in the
  // order of their first request.
  void QueueFetches(std::span<const uint32_t> order) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    for (const BlockRequest* previous = nullptr; const uint32_t index : order) {
      BlockRequest& request = requests_[index];
      request_index_ = index;
      if (previous && previous->layer == request.layer &&
          previous->block_number == request.block_number) {
        request.block = previous->block;
        request.fetch = previous->fetch;
      } else {
        ResolveRequest(request);
      }
      previous = &request;
      if (IsInLastFetch(*request.layer, request.block_number)) AttachToLastFetch(request);
    }
    std::ranges::stable_sort(new_fetches_, {}, &NewFetch::first_request_index);
    std::list<FetchRef>& queue = queue_.GetLane(policy_).queue;
    for (const NewFetch& entry : new_fetches_)
      entry.fetch->queue_position = queue.insert(queue.end(), entry.fetch);
  }

 private:
  struct NewFetch {
    FetchRef fetch;
    uint32_t first_request_index = 0;
  };

  bool IsInLastFetch(const LayerHandle& layer, uint32_t block_number) const {
    if (new_fetches_.empty()) return false;
    const Fetch& fetch = *new_fetches_.back().fetch;
    return fetch.layer.fingerprint == layer.fingerprint && fetch.first_block <= block_number &&
           block_number < fetch.end_block;
  }

  void AttachToLastFetch(const BlockRequest& request) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    NewFetch& last = new_fetches_.back();
    last.first_request_index = std::min(last.first_request_index, request_index_);
    if (policy_ == CachePolicy::kFill && request.page_number != 0 && requests_.size() > 1) {
      queue_.prefetching_pages_.insert(request.page_number);
      last.fetch->predecoded_pages.push_back({request.page_number, request.block_number});
    }
  }

  // A fetch fills the cache before it is unregistered, so a block is found in one of the two.
  bool FindBlock(BlockRequest& request) const ABSL_NO_THREAD_SAFETY_ANALYSIS {
    const uint64_t fingerprint = request.layer->fingerprint;
    if (IsInLastFetch(*request.layer, request.block_number)) {
      request.fetch = new_fetches_.back().fetch;
      return true;
    }
    request.block = queue_.reader_.GetCache().FindBlock(fingerprint, request.block_number);
    request.fetch = request.block
                        ? nullptr
                        : queue_.JoinFetch({fingerprint, request.block_number}, context_.priority);
    return request.block || request.fetch;
  }

  bool IsMissing(const LayerHandle& layer, uint32_t block_number) const {
    BlockRequest request{&layer, block_number};
    return !FindBlock(request);
  }

  void ResolveRequest(BlockRequest& request) {
    if (FindBlock(request)) return;
    const LayerHandle& layer = *request.layer;
    const auto [first_block, end_block] = SelectRelatedBlocks(layer, request.block_number);
    for (uint32_t number = first_block; number < end_block; ++number) {
      if (number == request.block_number) {
        request.fetch = AddBlock(layer, number);
      } else if (IsMissing(layer, number)) {
        AddBlock(layer, number);
      }
    }
  }

  // Returns the blocks that a reader of this one is likely to need next, including itself.
  std::pair<uint32_t, uint32_t> SelectRelatedBlocks(const LayerHandle& layer,
                                                    uint32_t block_number) const {
    const LayerIndex& index = *layer.index;
    uint32_t end_block = block_number + 1;
    if (!queue_.merges_blocks_ || policy_ == CachePolicy::kBypass) return {block_number, end_block};
    if (queue_.allows_read_ahead_ && !context_.is_cache_thrashing &&
        layer.info->size_bytes <= kMaxWholeLayerBytes && index.GetGroups().size() > 1) {
      return {0, index.GetBlockCount()};
    }
    const bool is_leaf = block_number == 0 || index.GetLink(block_number - 1) == BlockLink::kNone;
    const size_t max_bytes = index.GetLink(block_number) == BlockLink::kRestOfChain ? kMaxChainBytes
                             : is_leaf && requests_.size() > kMaxLookupRequestCount
                                 ? 0
                                 : kMaxLeafOverflowBytes;
    while (index.GetLink(end_block - 1) != BlockLink::kNone &&
           index.GetByteRange(block_number, end_block).size < max_bytes) {
      ++end_block;
    }
    return {block_number, end_block};
  }

  bool CanExtendLastFetch(const LayerHandle& layer, uint32_t block_number) const {
    if (!queue_.merges_blocks_ || new_fetches_.empty()) return false;
    const Fetch& fetch = *new_fetches_.back().fetch;
    if (fetch.layer.fingerprint != layer.fingerprint || block_number < fetch.end_block ||
        fetch.range.size >= max_fetch_bytes_) {
      return false;
    }
    if (block_number == fetch.end_block) return true;
    if (context_.is_cache_thrashing) return false;
    const bool is_same_group =
        layer.index->GetGroupOfBlock(block_number).first_block < fetch.end_block;
    const size_t max_gap_bytes = std::clamp(requests_.size() * kGapBytesPerRequest, kMaxGapBytes,
                                            is_same_group ? kMaxWideGapBytes : kMaxGapBytes);
    if (layer.index->GetByteRange(fetch.end_block, block_number).size > max_gap_bytes) return false;
    for (uint32_t number = fetch.end_block; number < block_number; ++number) {
      if (!IsMissing(layer, number)) return false;
    }
    return true;
  }

  const FetchRef& AddBlock(const LayerHandle& layer,
                           uint32_t block_number) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    if (!CanExtendLastFetch(layer, block_number)) {
      FetchRef fetch = queue_.CreateFetch(layer, policy_, context_);
      fetch->first_block = fetch->end_block = block_number;
      fetch->is_part_of_scan = requests_.size() > kMaxLookupRequestCount;
      new_fetches_.push_back({std::move(fetch), request_index_});
    }
    const FetchRef& fetch = new_fetches_.back().fetch;
    for (; fetch->end_block <= block_number; ++fetch->end_block) {
      if (policy_ == CachePolicy::kFill) {
        queue_.fetches_[{layer.fingerprint, fetch->end_block}] = fetch;
      }
    }
    fetch->range = layer.index->GetByteRange(fetch->first_block, fetch->end_block);
    return fetch;
  }

  FetchQueue& queue_;
  const std::span<BlockRequest> requests_;
  const CachePolicy policy_;
  ReadContext& context_;
  const size_t max_fetch_bytes_;
  uint32_t request_index_ = 0;
  absl::InlinedVector<NewFetch, 1> new_fetches_;
};

FetchQueue::FetchQueue(ObjectStore& store, DatabaseId database_id,
                       std::shared_ptr<MemoryCache> cache, const StorageOptions& options,
                       std::shared_ptr<WakePacks> packs, std::shared_ptr<CachedDatabase> disk)
    : reader_(store, database_id, std::move(cache), std::move(packs), std::move(disk)),
      merges_blocks_(options.merge_adjacent_blocks),
      allows_read_ahead_(options.read_ahead),
      // With the pages decoded from them, that is one database's share of the probation queue.
      max_unclaimed_bytes_(std::max(options.memory_cache_bytes / 16, kMaxFetchLimitBytes)) {}

FetchRef FetchQueue::CreateFetch(const LayerHandle& layer, CachePolicy policy,
                                 ReadContext& context) const {
  auto fetch = std::make_shared<Fetch>();
  fetch->layer = layer;
  fetch->policy = policy;
  fetch->is_limited_by_reader = context.is_cache_thrashing;
  fetch->reader_worker_index = GetRuntime().GetWorkerIndex();
  fetch->creation_time = GetTime();
  fetch->store_context = {.deadline = context.deadline,
                          .priority = context.priority,
                          .tenant = reader_.GetDatabaseId().low};
  if (context.handle_completion) fetch->completion_handlers.push_back(context.handle_completion);
  ++context.request_count;
  context.local_request_count += reader_.IsLocal();
  return fetch;
}

FetchRef FetchQueue::JoinFetch(const FetchKey& key, StorePriority priority) {
  const auto entry = fetches_.find(key);
  if (entry == fetches_.end()) return nullptr;
  Fetch& fetch = *entry->second;
  if (fetch.store_context.priority > priority) {
    // It is not hedged and may be shed, so a new fetch replaces it. Either completes the new one.
    if (fetch.is_started) return nullptr;
    fetch.store_context.priority = priority;
  }
  return entry->second;
}

FetchRef FetchQueue::RequestIndex(const LayerHandle& layer, ReadContext& context) {
  const std::lock_guard lock(mutex_);
  if (auto fetch = JoinFetch({layer.fingerprint, kIndexPosition}, context.priority)) return fetch;
  FetchRef fetch = CreateFetch(layer, CachePolicy::kFill, context);
  // A pack in flight normally has the index, and then no request is sent.
  if (reader_.GetPacks() && reader_.GetPacks()->GetPendingFetchCount() > 0) --context.request_count;
  fetch->first_block = kIndexPosition;
  fetch->end_block = kIndexPosition + 1;
  fetch->range = layer.GetIndexRange();
  fetches_[{layer.fingerprint, kIndexPosition}] = fetch;
  StartFetch(fetch);
  return fetch;
}

void FetchQueue::RequestBlocks(std::span<BlockRequest> requests, CachePolicy policy,
                               ReadContext& context) {
  absl::InlinedVector<uint32_t, 4> order;
  for (uint32_t index = 0; index < requests.size(); ++index) {
    if (!requests[index].block) order.push_back(index);
  }
  if (order.empty()) return;
  std::ranges::sort(order, {}, [&](uint32_t index) {
    return std::tuple(requests[index].layer->fingerprint, requests[index].block_number, index);
  });
  const std::lock_guard lock(mutex_);
  Coalescer(*this, requests, policy, context).QueueFetches(order);
  Lane& lane = GetLane(policy);
  if (requests.size() > 1 || lane.queue.size() == 1) lane.unclaimed_bytes = 0;
  StartQueuedFetches(lane);
}

void FetchQueue::ReadLocalBlock(BlockRequest& request, ReadContext& context) {
  const LayerHandle& layer = *request.layer;
  // A fetch reads the rest of a long value at once.
  if (!reader_.GetDisk() || layer.index->GetLink(request.block_number) == BlockLink::kRestOfChain)
    return;
  request.block = reader_.GetCache().FindBlock(layer.fingerprint, request.block_number);
  if (request.block) return;
  if (const std::lock_guard lock(mutex_);
      fetches_.contains({layer.fingerprint, request.block_number}))
    return;
  const TimePoint start_time = GetTime();
  request.block = reader_.ReadLocalBlock(layer, request.block_number);
  if (request.block) context.disk_wait_time += GetTime() - start_time;
}

bool FetchQueue::IsPrefetching(PageNumber page_number) {
  const std::lock_guard lock(mutex_);
  return prefetching_pages_.contains(page_number);
}

bool FetchQueue::IsFull() {
  const std::lock_guard lock(mutex_);
  return GetLane(CachePolicy::kFill).queue.size() >= kMaxQueuedCount / GetLimitDivisor();
}

void FetchQueue::DropPrefetches() {
  const std::lock_guard lock(mutex_);
  Lane& lane = GetLane(CachePolicy::kFill);
  std::erase_if(lane.queue, [&](const FetchRef& fetch) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    // The queue has one reference, and `fetches_` has one for each block.
    const bool has_reader = fetch.use_count() > 1 + fetch->end_block - fetch->first_block;
    if (has_reader) return false;
    std::vector<FetchRef> replacements;
    UnregisterFetch(*fetch, replacements);
    return true;
  });
  lane.unclaimed_bytes = 0;
  StartQueuedFetches(lane);
  ++drop_count_;
}

void FetchQueue::StartQueuedFetches(Lane& lane) {
  // A transfer has been admitted with the memory of its fetches.
  const bool is_transfer = &lane == &GetLane(CachePolicy::kBypass);
  const size_t max_unclaimed_bytes = is_transfer ? SIZE_MAX : max_unclaimed_bytes_;
  const size_t divisor = is_transfer ? 1 : GetLimitDivisor();
  for (; !lane.queue.empty(); lane.queue.pop_front()) {
    if (lane.running_count >= kMaxRunningCount / divisor ||
        lane.running_bytes >= kMaxRunningBytes / divisor ||
        lane.unclaimed_bytes >= max_unclaimed_bytes) {
      break;
    }
    StartFetch(lane.queue.front());
  }
}

void FetchQueue::StartFetch(const FetchRef& fetch) {
  Lane& lane = GetLane(fetch->policy);
  StoreContext& context = fetch->store_context;
  const TimePoint now = GetTime();
  const Duration max_timeout =
      context.priority == StorePriority::kPrefetch ? kMinFetchTimeout : kMaxFetchTimeout;
  context.deadline = std::clamp(context.deadline, now + kMinFetchTimeout, now + max_timeout);
  const WakePacks* const packs = reader_.GetPacks();
  context.is_steady_state =
      fetch->is_part_of_scan || now - creation_time_ > kWakeDuration ||
      (context.priority == StorePriority::kPrefetch && packs && packs->DefersHedges());
  const size_t pending_count = lane.running_count + lane.queue.size();
  context.is_in_wide_round = pending_count > kWideRoundRequestCount;
  context.round_request_count = std::clamp<size_t>(pending_count, 1, UINT16_MAX);
  context.previous_round_count = std::min(round_count_, UINT8_MAX);
  if (pending_count > kBurstRequestCount) {
    context.min_hedge_interval =
        std::min<Duration>(pending_count * kCpuTimePerRequest, kMaxHedgePostponement);
  }
  fetch->is_started = true;
  ++lane.running_count;
  lane.running_bytes += fetch->range.size;
  if (!fetch->is_limited_by_reader) lane.unclaimed_bytes += fetch->range.size;
  const bool is_burst = pending_count > kBurstRequestCount || fetch->is_part_of_scan;
  const size_t worker_index = is_burst ? SelectBurstWorker(fetch->reader_worker_index)
                              : pending_count > kMaxUnspreadRequestCount && !reader_.IsLocal()
                                  ? SelectParallelTaskWorker()
                                  : GetRuntime().GetWorkerIndex();
  const auto spawn_fiber = [&] {
    GetRuntime().SpawnFiber(
        worker_index, [self = shared_from_this(), fetch] { self->RunFetch(fetch); },
        current_work_tag);
  };
  if (context.is_in_wide_round) return spawn_fiber();
  GetRuntime().PrioritizeFibers(spawn_fiber);
}

void FetchQueue::RunFetch(const FetchRef& fetch) {
  Fetch::Outcome outcome = reader_.ExecuteFetch(*fetch);
  std::vector<FetchRef> replacements;
  {
    const std::lock_guard lock(mutex_);
    if (fetch->policy == CachePolicy::kFill) UnregisterFetch(*fetch, replacements);
    Lane& lane = GetLane(fetch->policy);
    round_count_ = std::max(round_count_, fetch->store_context.previous_round_count + 1);
    --lane.running_count;
    lane.running_bytes -= fetch->range.size;
    StartQueuedFetches(lane);
  }
  for (const FetchRef& replacement : replacements) {
    if (!outcome.status) break;
    Fetch::Outcome part{.index = outcome.index};
    for (uint32_t number = replacement->first_block;
         !outcome.index && number < replacement->end_block; ++number) {
      part.blocks.push_back(outcome.blocks[number - fetch->first_block]);
    }
    CompleteFetch(*replacement, std::move(part));
  }
  CompleteFetch(*fetch, std::move(outcome));
  reader_.PredecodePages(*fetch);
}

// Adds the fetches that have replaced a part of `fetch`, and need nothing else.
void FetchQueue::UnregisterFetch(const Fetch& fetch, std::vector<FetchRef>& replacements) {
  for (uint32_t number = fetch.first_block; number < fetch.end_block; ++number) {
    const auto entry = fetches_.find({fetch.layer.fingerprint, number});
    if (entry == fetches_.end()) continue;
    const Fetch& registered = *entry->second;
    if (&registered == &fetch) {
      fetches_.erase(entry);
    } else if (registered.first_block == number && registered.end_block <= fetch.end_block) {
      replacements.push_back(entry->second);
    }
  }
  for (const Fetch::Page& page : fetch.predecoded_pages) prefetching_pages_.erase(page.page_number);
  // An idle database keeps no large table.
  if (fetches_.empty() &&
      fetches_.capacity() + prefetching_pages_.capacity() > kWideRoundRequestCount) {
    fetches_.rehash(0);
    prefetching_pages_.rehash(0);
  }
}

void FetchQueue::CompleteFetch(Fetch& fetch, Fetch::Outcome outcome) {
  std::unique_lock lock(mutex_);
  if (fetch.is_complete) return;
  fetch.outcome = std::move(outcome);
  fetch.is_complete = true;
  const auto handlers = std::move(fetch.completion_handlers);
  lock.unlock();
  GetRuntime().PrioritizeFibers([&] {
    for (const auto& handle_completion : handlers) handle_completion();
  });
}

bool FetchQueue::WaitForFetch(const FetchRef& fetch, TimePoint deadline,
                              size_t pending_pack_count) {
  if (fetch->is_complete) return true;
  std::unique_lock lock(mutex_);
  if (fetch->is_complete) return true;
  if (!fetch->is_started) {
    Lane& lane = GetLane(fetch->policy);
    StartFetch(fetch);
    // Only a reader that has reached the queue's front has consumed what was fetched before.
    if (lane.queue.front() == fetch) lane.unclaimed_bytes = 0;
    lane.queue.erase(fetch->queue_position);
    StartQueuedFetches(lane);
  }
  if (deadline <= GetTime()) return false;
  const auto event = std::make_shared<Future<bool>>();
  const auto signal_event = [event] { event->SetValue(true); };
  fetch->completion_handlers.emplace_back(signal_event);
  lock.unlock();
  if (pending_pack_count > 0 &&
      !reader_.GetPacks()->SubscribeToArrival(pending_pack_count - 1, signal_event)) {
    return true;
  }
  return event->WaitForValue(deadline) != nullptr;
}

}  // namespace wakedb
