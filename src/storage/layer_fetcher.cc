#include "storage/layer_fetcher.h"

#include <algorithm>

#include "base/metrics.h"
#include "runtime/time_slicer.h"
#include "storage/database_record.h"
#include "storage/layer_key.h"
#include "storage/pack/wake_packs.h"

namespace wakedb {
namespace {

// A request continues after its reader's deadline, so that the reader's retry finds the result.
constexpr Duration kMinFetchTimeout = 5s;
constexpr Duration kMaxFetchTimeout = 60s;
// Covers the first requests of an application, which are hedged early (journal/hedging.md).
constexpr Duration kWakeDuration = 2s;
// A prefetch may be queued or stalled, and is not hedged. This is above the p99 of a GET.
constexpr Duration kMaxJoinedPrefetchAge = 120ms;
// Uncompressed. Receiving and discarding this much costs less than another request.
constexpr size_t kMaxMergedGapBytes = 64 * kKiB;
constexpr size_t kWideRoundRequestCount = 16;
// More requests than this are a burst, which is limited by its worker's CPU. It lets the worker's
// other fibers run while it is sent, and postpones its hedges by its CPU time
// (journal/wake-storm.md).
constexpr size_t kBurstRequestCount = 64;
constexpr size_t kRequestsPerYield = 8;
constexpr Duration kCpuTimePerRequest = 250us;
constexpr Duration kMaxHedgePostponement = 50ms;

}  // namespace

LayerFetcher::LayerFetcher(ObjectStore& store, DatabaseId database_id,
                           std::shared_ptr<MemoryCache> cache, const StorageOptions& options,
                           std::shared_ptr<WakePacks> packs, std::shared_ptr<DiskCache> disk_cache)
    : store_(store),
      database_id_(database_id),
      cache_(std::move(cache)),
      packs_(std::move(packs)),
      disk_cache_(std::move(disk_cache)),
      max_merged_bytes_(options.merge_adjacent_blocks ? kMiB : 0) {
  cache_->OpenDatabase(database_id_);
}

LayerFetcher::~LayerFetcher() { cache_->CloseDatabase(database_id_); }

CacheKey LayerFetcher::MakeIndexKey(const LayerId& id) const {
  return {database_id_, ComputeLayerFingerprint(id), 0, CacheKind::kIndex};
}

CacheKey LayerFetcher::MakeBlockKey(const BlockAddress& address, CacheKind kind) const {
  return {database_id_, ComputeLayerFingerprint(address.layer_id), address.block_number, kind};
}

StoreContext LayerFetcher::MakeStoreContext(const ReadContext& context) const {
  const TimePoint now = GetTime();
  const Duration max_timeout =
      context.priority == StorePriority::kPrefetch ? kMinFetchTimeout : kMaxFetchTimeout;
  return {.deadline = std::clamp(context.deadline, now + kMinFetchTimeout, now + max_timeout),
          .priority = context.priority,
          .tenant = database_id_.low,
          .is_steady_state = now - creation_time_ > kWakeDuration};
}

LayerIndexRef LayerFetcher::FindIndex(const LayerInfo& layer, uint32_t page_size) {
  if (Data data = cache_->FindEntry(MakeIndexKey(layer.id)).data) {
    return std::static_pointer_cast<const LayerIndex>(std::move(data));
  }
  const std::string bytes =
      layer.inline_index.empty() && packs_ ? packs_->FindIndex(layer.id) : layer.inline_index;
  if (bytes.empty()) return nullptr;
  Result<LayerIndex> decoded = DecodeLayerIndex(layer, page_size, bytes);
  if (!decoded) return nullptr;  // FetchIndexes() reads the original, and reports its errors.
  auto index = std::make_shared<const LayerIndex>(std::move(*decoded));
  CacheIndex(layer.id, index);
  return index;
}

SharedBytes LayerFetcher::FindBlock(const BlockAddress& address, CachePolicy policy) {
  if (SharedBytes block = PeekBlock(address, CacheKind::kDecodedBlock)) return block;
  const SharedBytes bytes = PeekBlock(address, CacheKind::kBlock);
  if (!bytes) return nullptr;
  Result<std::string> images =
      DecodeBlock(address.layer_id, *address.index, address.block_number, *bytes);
  if (!images) return nullptr;  // FetchBlocks() reads the original, and reports its errors.
  SharedBytes block = ShareBytes(std::move(*images));
  if (policy == CachePolicy::kFill) CacheBlock(address, CacheKind::kDecodedBlock, block);
  return block;
}

SharedBytes LayerFetcher::PeekBlock(const BlockAddress& address, CacheKind kind) {
  // A scan reads each block once per page, so a hit is no evidence of reuse.
  return std::static_pointer_cast<const std::string>(
      cache_->PeekEntry(MakeBlockKey(address, kind)).data);
}

void LayerFetcher::CacheBlock(const BlockAddress& address, CacheKind kind,
                              const SharedBytes& bytes) {
  cache_->InsertEntry(MakeBlockKey(address, kind), {bytes}, bytes->size());
}

void LayerFetcher::CacheIndex(const LayerId& id, LayerIndexRef index) {
  cache_->InsertEntry(MakeIndexKey(id), {index}, index->GetMemoryBytes());
}

LayerFetcher::Lookup LayerFetcher::BeginLookup(const CacheKey& key, CachePolicy policy,
                                               StorePriority priority) {
  // A fetch fills the cache before it leaves `fetches_`, so this finds it in one of the two.
  const std::lock_guard lock(mutex_);
  if (Data data = cache_->PeekEntry(key).data) return {.key = key, .data = std::move(data)};
  if (const auto entry = fetches_.find(key);
      entry != fetches_.end() && GetTime() < entry->second->GetJoinDeadline(priority)) {
    return {.key = key, .fetch = entry->second};
  }
  auto fetch = std::make_shared<Fetch>();
  if (priority == StorePriority::kPrefetch) {
    fetch->query_join_deadline = GetTime() + kMaxJoinedPrefetchAge;
  }
  if (policy == CachePolicy::kFill) fetches_[key] = fetch;
  return {.key = key, .fetch = std::move(fetch), .is_initiator = true};
}

void LayerFetcher::CompleteFetch(const Lookup& lookup, CachePolicy policy, Result<Data> result) {
  if (policy == CachePolicy::kFill) {
    const std::lock_guard lock(mutex_);
    const auto entry = fetches_.find(lookup.key);
    if (entry != fetches_.end() && entry->second == lookup.fetch) fetches_.erase(entry);
    if (fetches_.empty()) fetches_.rehash(0);  // An idle database keeps no table.
  }
  GetRuntime().PrioritizeFibers([&] { lookup.fetch->result.SetValue(std::move(result)); });
}

template <typename T>
Result<std::vector<std::shared_ptr<const T>>> LayerFetcher::ResolveLookups(
    size_t count, ReadContext& context,
    const std::function<void(std::span<Lookup>)>& start_fetches) {
  std::vector<Lookup> lookups(count);
  const auto wait_for_fetches = [&]() -> Status {
    for (Lookup& lookup : lookups) {
      if (lookup.data) continue;
      const TimePoint join_deadline = lookup.fetch->GetJoinDeadline(context.priority);
      const Result<Data>* result =
          lookup.fetch->result.WaitForValue(std::min(context.deadline, join_deadline));
      if (!result && join_deadline < context.deadline) continue;
      if (!result) {
        return MakeError(ErrorCode::kTimeout, "timed out reading a layer of database {}",
                         database_id_.ToString());
      }
      if (*result) {
        lookup.data = **result;
      } else if (lookup.is_initiator || result->HasError(ErrorCode::kCorrupt)) {
        return std::unexpected(result->error());
      }
    }
    return {};
  };
  start_fetches(lookups);
  while (std::ranges::any_of(lookups, [](const Lookup& lookup) { return !lookup.data; })) {
    const TimePoint start_time = GetTime();
    Status status = wait_for_fetches();
    ++context.round_count;
    context.wait_time += GetTime() - start_time;
    RETURN_IF_ERROR(std::move(status));
    start_fetches(lookups);
  }
  std::vector<std::shared_ptr<const T>> values;
  values.reserve(count);
  for (Lookup& lookup : lookups) {
    values.push_back(std::static_pointer_cast<const T>(std::move(lookup.data)));
  }
  return values;
}

Result<std::vector<LayerIndexRef>> LayerFetcher::FetchIndexes(
    std::span<const LayerInfo* const> layers, uint32_t page_size, ReadContext& context) {
  return ResolveLookups<LayerIndex>(layers.size(), context, [&](std::span<Lookup> lookups) {
    for (size_t i = 0; i < layers.size(); ++i) {
      if (!lookups[i].data) lookups[i] = StartIndexFetch(*layers[i], page_size, context);
    }
  });
}

LayerFetcher::Lookup LayerFetcher::StartIndexFetch(const LayerInfo& layer, uint32_t page_size,
                                                   ReadContext& context) {
  if (LayerIndexRef index = FindIndex(layer, page_size)) return {.data = std::move(index)};
  // Every index is cached. The policy only decides whether queries may join the request.
  const CachePolicy policy =
      context.priority <= StorePriority::kPrefetch ? CachePolicy::kFill : CachePolicy::kBypass;
  Lookup lookup = BeginLookup(MakeIndexKey(layer.id), policy, context.priority);
  if (!lookup.is_initiator) return lookup;
  if (!packs_ || packs_->GetPendingFetchCount() == 0) ++context.request_count;
  SpawnFiber([self = shared_from_this(), layer, page_size, lookup, policy,
              store_context = MakeStoreContext(context)] {
    self->CompleteFetch(lookup, policy, self->ReadIndex(layer, page_size, store_context));
  });
  return lookup;
}

Result<LayerFetcher::Data> LayerFetcher::ReadIndex(const LayerInfo& layer, uint32_t page_size,
                                                   const StoreContext& context) {
  if (packs_) {
    // The tree pack has the indexes, and is closer to its end than a new request.
    packs_->WaitForTreePack(GetTime() + kMaxWakePackWait);
    if (LayerIndexRef index = FindIndex(layer, page_size)) return index;
  }
  const ByteRange range{layer.size_bytes - layer.index_size_bytes, layer.index_size_bytes};
  ASSIGN_OR_RETURN(const std::string bytes, ReadRange(layer.id, range, context));
  ASSIGN_OR_RETURN(LayerIndex decoded, DecodeLayerIndex(layer, page_size, bytes));
  auto index = std::make_shared<const LayerIndex>(std::move(decoded));
  CacheIndex(layer.id, index);
  return index;
}

Result<std::vector<SharedBytes>> LayerFetcher::FetchBlocks(std::span<const BlockAddress> addresses,
                                                           CachePolicy policy,
                                                           ReadContext& context) {
  return ResolveLookups<std::string>(addresses.size(), context, [&](std::span<Lookup> lookups) {
    TimeSlicer slicer;
    for (size_t i = 0; i < addresses.size(); ++i) {
      if (lookups[i].data) continue;
      slicer.YieldIfDue();
      lookups[i].data = FindBlock(addresses[i], policy);
    }
    StartBlockFetches(addresses, lookups, policy, context);
  });
}

void LayerFetcher::PrefetchBlocks(std::span<const BlockAddress> addresses, ReadContext& context) {
  std::vector<Lookup> lookups(addresses.size());
  for (size_t i = 0; i < addresses.size(); ++i)
    lookups[i].data = PeekBlock(addresses[i], CacheKind::kBlock);
  StartBlockFetches(addresses, lookups, CachePolicy::kFill, context);
}

void LayerFetcher::StartBlockFetches(std::span<const BlockAddress> addresses,
                                     std::span<Lookup> lookups, CachePolicy policy,
                                     ReadContext& context) {
  struct Request {
    BlockAddress first;
    std::vector<Lookup> lookups;
  };
  const auto can_merge = [&](const Request& request, const BlockAddress& address) {
    const size_t block_bytes = address.index->GetBlockBytes();
    const size_t gap_block_count = address.block_number - request.lookups.back().key.position - 1;
    return address.layer_id == request.first.layer_id &&
           gap_block_count * block_bytes <= kMaxMergedGapBytes &&
           (address.block_number - request.first.block_number) * block_bytes < max_merged_bytes_;
  };
  std::vector<Request> requests;
  for (size_t i = 0; i < addresses.size(); ++i) {
    if (lookups[i].data) continue;
    lookups[i] =
        BeginLookup(MakeBlockKey(addresses[i], CacheKind::kDecodedBlock), policy, context.priority);
    if (!lookups[i].is_initiator) continue;
    if (requests.empty() || !can_merge(requests.back(), addresses[i]))
      requests.push_back({addresses[i]});
    requests.back().lookups.push_back(lookups[i]);
  }
  context.request_count += requests.size();
  StoreContext store_context = MakeStoreContext(context);
  const size_t pending_count = pending_request_count_ += requests.size();
  store_context.is_in_wide_round = pending_count > kWideRoundRequestCount;
  if (pending_count > kBurstRequestCount) {
    store_context.min_hedge_interval =
        std::min<Duration>(pending_count * kCpuTimePerRequest, kMaxHedgePostponement);
  }
  const bool is_burst = requests.size() > kBurstRequestCount;
  auto send_requests = [self = shared_from_this(), requests = std::move(requests), policy,
                        store_context, is_burst,
                        handle_completion = context.handle_completion]() mutable {
    for (size_t i = 0; i < requests.size(); ++i) {
      if (is_burst && i % kRequestsPerYield == 0) YieldFiber();
      SpawnFiber(
          [self, request = std::move(requests[i]), policy, store_context, handle_completion] {
            self->RunBlockFetch(request.first, request.lookups, policy, store_context);
            --self->pending_request_count_;
            if (handle_completion) handle_completion();
          });
    }
  };
  if (is_burst) {
    SpawnFiber(std::move(send_requests));
  } else if (store_context.is_in_wide_round) {
    send_requests();
  } else {
    GetRuntime().PrioritizeFibers([&] { send_requests(); });
  }
}

void LayerFetcher::RunBlockFetch(const BlockAddress& first, std::span<const Lookup> lookups,
                                 CachePolicy policy, const StoreContext& context) {
  const LayerIndex& index = *first.index;
  const std::vector<uint64_t>& offsets = index.block_offsets;
  const uint64_t start_offset = offsets[first.block_number];
  std::vector<Result<std::string>> blocks(lookups.size());
  const auto slice_block = [&](std::string_view bytes, size_t i) {
    const uint32_t number = lookups[i].key.position;
    return SliceBytes(bytes,
                      {offsets[number] - start_offset, offsets[number + 1] - offsets[number]});
  };
  const auto decode_blocks = [&](std::string_view bytes) {
    RunCpuTask(lookups.size() * index.GetBlockBytes(), [&] {
      for (size_t i = 0; i < lookups.size(); ++i) {
        blocks[i] =
            DecodeBlock(first.layer_id, index, lookups[i].key.position, slice_block(bytes, i));
      }
    });
    return std::ranges::all_of(blocks, [](const auto& block) { return block.has_value(); });
  };
  const auto get_address = [&](const Lookup& lookup) {
    return BlockAddress{first.layer_id, first.index, lookup.key.position};
  };
  Result<std::string> bytes;
  const auto read_from_disk = [&](const Lookup& lookup) {
    if (!disk_cache_) return false;
    bytes->resize(offsets[lookup.key.position] - start_offset);
    return disk_cache_->ReadBlock(MakeBlockKey(get_address(lookup), CacheKind::kBlock), *bytes);
  };
  if (!std::ranges::all_of(lookups, read_from_disk) || !decode_blocks(*bytes)) {
    bytes =
        ReadRange(first.layer_id,
                  {start_offset, offsets[lookups.back().key.position + 1] - start_offset}, context);
    if (!bytes) {
      blocks.assign(lookups.size(), bytes);
    } else if (decode_blocks(*bytes) && disk_cache_ && policy == CachePolicy::kFill) {
      for (size_t i = 0; i < lookups.size(); ++i) {
        disk_cache_->InsertBlock(MakeBlockKey(get_address(lookups[i]), CacheKind::kBlock),
                                 slice_block(*bytes, i));
      }
    }
  }
  for (size_t i = 0; i < lookups.size(); ++i) {
    if (!blocks[i]) {
      CompleteFetch(lookups[i], policy, std::unexpected(blocks[i].error()));
      continue;
    }
    const SharedBytes block = ShareBytes(std::move(*blocks[i]));
    if (policy == CachePolicy::kFill) {
      const BlockAddress address = get_address(lookups[i]);
      CacheBlock(address, CacheKind::kBlock,
                 ShareBytes(lookups.size() == 1 ? std::move(*bytes)
                                                : std::string(slice_block(*bytes, i))));
      CacheBlock(address, CacheKind::kDecodedBlock, block);
    }
    CompleteFetch(lookups[i], policy, block);
  }
}

Result<std::string> LayerFetcher::ReadRange(const LayerId& id, ByteRange range,
                                            const StoreContext& context) {
  static auto& request_count =
      RegisterCounter("wakedb_layer_reads_total", "Ranged GETs of layers.");
  static auto& byte_count =
      RegisterCounter("wakedb_layer_read_bytes_total", "Bytes read from layers.");
  request_count.Increment();
  ++read_count_;
  Result<StoredObject> object = store_.GetObject(MakeLayerKey(id), range, context);
  // Absence never means "empty" (G4).
  if (object.HasError(ErrorCode::kNotFound)) {
    RETURN_IF_ERROR(CheckLayerIsCurrent(store_, database_id_, id, context));
    return MakeLayerError(id, "the object is missing");
  }
  if (!object) return std::unexpected(std::move(object).error());
  if (object->bytes.size() != range.size) return MakeLayerError(id, "the object is truncated");
  byte_count.Increment(range.size);
  read_bytes_ += range.size;
  return std::move(object->bytes);
}

}  // namespace wakedb
