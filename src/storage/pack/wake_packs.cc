#include "storage/pack/wake_packs.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "runtime/worker_load.h"
#include "storage/btree_page.h"
#include "storage/cache/cached_database.h"
#include "storage/pack/outline_codec.h"
#include "storage/pack/page_codec.h"

namespace wakedb {
namespace {

constexpr Duration kPinDuration = 400ms;
constexpr Duration kFetchTimeout = 5s;
// Enough for the page limit and 20,000 layers.
constexpr size_t kMaxDirectoryBytes = 512 * kKiB;

}  // namespace

void CountPackEvent(PackKind kind, const std::string& event) {
  RegisterCounter("wakedb_wake_packs_total",
                  "Wake packs fetched, missing, damaged, written and skipped.",
                  {{"kind", kind == kTreePack ? "tree" : "working_set"}, {"event", event}})
      .Increment();
}

WakePacks::WakePacks(std::string database_name, std::shared_ptr<MemoryCache> cache,
                     std::shared_ptr<PackRecycler> recycler, const StorageOptions& options,
                     std::shared_ptr<CachedDatabase> disk, std::shared_ptr<BlockSource> source)
    : database_name_(std::move(database_name)),
      cache_(std::move(cache)),
      recycler_(std::move(recycler)),
      max_page_bytes_{options.working_set_pack_bytes, options.tree_pack_bytes},
      allows_outlines_(options.page_outlines),
      source_(std::move(source)),
      disk_(std::move(disk)) {}

WakePacks::~WakePacks() {
  for (Slot& slot : slots_) EraseData(slot);
}

void WakePacks::EraseData(Slot& slot) {
  if (slot.data_bytes == 0) return;
  cache_->EraseEntry(slot.data_key);
  recycler_->ReturnBytes(std::exchange(slot.data_bytes, 0));
}

bool WakePacks::EvictIfIdle(TimePoint time) {
  const std::lock_guard lock(mutex_);
  if (has_refetched_) return true;
  if (reader_count_ > 0 || last_use_time_ > time) return false;
  for (Slot& slot : slots_) {
    slot.needs_refetch |= slot.data_bytes > 0;
    EraseData(slot);
  }
  for (const CacheKey& key : std::exchange(decoded_indexes_, {})) cache_->EraseEntry(key);
  return true;
}

bool WakePacks::IsEvicted(PackKind kind) {
  const std::lock_guard lock(mutex_);
  return slots_[kind].needs_refetch;
}

void WakePacks::AddDecodedIndex(const CacheKey& key) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::find(decoded_indexes_, key) == decoded_indexes_.end())
    decoded_indexes_.push_back(key);
}

void WakePacks::EndRead() {
  const std::lock_guard lock(mutex_);
  --reader_count_;
  last_use_time_ = GetTime();
}

void WakePacks::BeginRead(PageNumber page_number) {
  const std::lock_guard lock(mutex_);
  ++reader_count_;
  for (const PackKind kind : kPackKinds) {
    Slot& slot = slots_[kind];
    if (slot.needs_refetch && (kind == kTreePack || slot.directory->FindPage(page_number))) {
      slot.needs_refetch = false;
      has_refetched_ = true;
      StartFetch(kind);
    }
  }
}

void WakePacks::AttachDisk(std::shared_ptr<CachedDatabase> disk) {
  const std::lock_guard lock(mutex_);
  disk_.swap(disk);
  is_disk_attached_ = disk_ != nullptr;
  for (const PackKind kind : kPackKinds) {
    const Slot& slot = slots_[kind];
    if (slot.is_from_disk) {
      if (!disk_ || disk_ != disk || !disk_->ContainsPack(kind)) fetched_stores_[kind] = nullptr;
    } else if (SharedBytes data = slot.data.lock(); data && disk_) {
      disk_->KeepPack(kind, *slot.directory, std::move(data));
    }
  }
}

void WakePacks::StartFetches(ObjectStore& store) {
  store_ = &store;
  const std::lock_guard lock(mutex_);
  if ((disk_ && disk_->IsLocal()) || (source_ && source_->IsNear())) return;
  for (const PackKind kind : kPackKinds) {
    if (GetMaxPageBytes(kind) != 0 && std::exchange(fetched_stores_[kind], &store) != &store)
      StartFetch(kind);
  }
}

void WakePacks::StartFetch(PackKind kind) {
  ++pending_count_;
  Task task = [this, self = shared_from_this(), kind] {
    // Without the pack, reads use the layers.
    if (!SkipFetch(kind))
      std::ignore = FetchPack(kind, {.deadline = GetTime() + kFetchTimeout,
                                     .is_steady_state = defers_hedges_,
                                     .is_optional = defers_hedges_});
    FinishFetch();
  };
  GetRuntime().SpawnFiber(SelectParallelTaskWorker(), std::move(task), current_work_tag);
}

bool WakePacks::SkipFetch(PackKind kind) {
  if (!source_) return false;
  source_->WaitForLookup();
  const std::lock_guard lock(mutex_);
  if (!source_->IsNear()) return false;
  fetched_stores_[kind] = nullptr;
  return true;
}

void WakePacks::FinishFetch() {
  std::unique_lock lock(mutex_);
  const size_t pending_count = --pending_count_;
  changed_.NotifyAll();
  while (auto entry = arrival_handlers_.extract(pending_count)) {
    lock.unlock();
    entry.mapped()();
    lock.lock();
  }
}

bool WakePacks::SubscribeToArrival(size_t pending_count, std::function<void()> handle_arrival) {
  const std::lock_guard lock(mutex_);
  if (pending_count_ <= pending_count) return false;
  arrival_handlers_.emplace(pending_count, std::move(handle_arrival));
  return true;
}

bool WakePacks::SubscribeToTreePack(std::function<void()> handle_arrival) {
  const std::lock_guard lock(mutex_);
  if (pending_count_ == 0 || slots_[kTreePack].data_bytes > 0) return false;
  arrival_handlers_.emplace(pending_count_ - 1, std::move(handle_arrival));
  return true;
}

bool WakePacks::WaitForAnyPack(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  return changed_.WaitUntil(lock, deadline, [&] {
    return pending_count_ == 0 || slots_[kWorkingSetPack].directory || slots_[kTreePack].directory;
  });
}

void WakePacks::WaitForTreePack(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  changed_.WaitUntil(lock, deadline,
                     [&] { return pending_count_ == 0 || slots_[kTreePack].data_bytes > 0; });
}

std::shared_ptr<const PackDirectory> WakePacks::GetDirectory(PackKind kind) {
  const std::lock_guard lock(mutex_);
  return slots_[kind].directory;
}

SharedBytes WakePacks::FindData(PackKind kind, const PackDirectory& directory) {
  const std::lock_guard lock(mutex_);
  const Slot& slot = slots_[kind];
  if (slot.directory.get() != &directory) return nullptr;
  // A pack loses its value as the database warms up, so it is never promoted.
  return slot.data.lock();
}

PackedBytes WakePacks::FindIndex(uint64_t fingerprint) {
  const auto directory = GetDirectory(kTreePack);
  const PackedLayer* layer = directory ? directory->FindLayer(fingerprint) : nullptr;
  const SharedBytes data = layer ? FindData(kTreePack, *directory) : nullptr;
  if (!data) return {};
  return {data, std::string_view(*data).substr(layer->index_offset, layer->index_size)};
}

std::optional<PageOutline> WakePacks::FindStoredOutline(const PackDirectory& directory,
                                                        PageNumber page_number) {
  const auto& groups = directory.outline_groups;
  const auto next =
      std::ranges::upper_bound(groups, page_number, {}, &PackedOutlineGroup::first_page);
  const SharedBytes data = next == groups.begin() ? nullptr : FindData(kTreePack, directory);
  if (!data) return std::nullopt;
  const PackedOutlineGroup& group = *std::prev(next);
  return DecodeOutline(std::string_view(*data).substr(group.offset, group.size), page_number);
}

std::optional<PageOutline> WakePacks::FindOutline(PageNumber page_number, uint32_t page_size) {
  const auto directory = GetDirectory(kTreePack);
  if (!directory || !allows_outlines_) return std::nullopt;
  const PackedPage* const packed = directory->FindPage(page_number);
  if (!packed) return FindStoredOutline(*directory, page_number);
  const SharedBytes data = FindData(kTreePack, *directory);
  if (!data) return std::nullopt;
  const PageRef image =
      DecodePackedPage(std::string_view(*data).substr(packed->offset, packed->size), page_size);
  if (!image) return std::nullopt;
  const auto page = BtreePage::ParseImage(page_number, {image.get(), page_size});
  return page ? CreatePageOutline(*page, /*allows_estimates=*/false) : std::nullopt;
}

Status WakePacks::FetchPack(PackKind kind, const StoreContext& context) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<CachedDatabase> disk = disk_;
  lock.unlock();
  const auto load_pack = [&](std::string bytes) {
    return LoadPack(kind, std::move(bytes), /*is_from_disk=*/true);
  };
  if (disk && disk->ReadPack(kind, load_pack)) return {};
  // With a range, the GET is hedged by the latency of large objects, not that of manifests.
  const ByteRange range{0, GetMaxPageBytes(kind) + kMaxDirectoryBytes +
                               (kind == kTreePack ? kMaxPackedIndexBytes : 0)};
  Result<StoredObject> object =
      store_.load()->GetObject(MakePackKey(kind, database_name_), range, context);
  if (object.HasError(ErrorCode::kNotFound)) {
    CountPackEvent(kind, "missing");
    return {};
  }
  RETURN_IF_ERROR(object);
  CountPackEvent(kind, "fetched");
  LoadPack(kind, std::move(object->bytes));
  return {};
}

Status WakePacks::StorePack(PackKind kind, std::string bytes, const StoreContext& context) {
  const SharedBytes object = ShareBytes(std::move(bytes));
  // Any pack is safe with any manifest, so the PUT needs no condition.
  RETURN_IF_ERROR(store_.load()->PutObject(MakePackKey(kind, database_name_), object, {}, context));
  CountPackEvent(kind, "written");
  LoadPack(kind, *object);
  return {};
}

void WakePacks::CopyPacks(ObjectStore& store, std::string_view source_name,
                          const StoreContext& context) {
  TaskGroup copies;
  for (const PackKind kind : kPackKinds) {
    if (GetMaxPageBytes(kind) == 0) continue;
    copies.SpawnTask([&, kind] {
      const Status status = store.CopyObject(MakePackKey(kind, source_name),
                                             MakePackKey(kind, database_name_), context);
      if (status || status.HasError(ErrorCode::kNotFound)) return;
      spdlog::warn("pack_copy_failed database={} error={:?}", database_name_,
                   status.error().message);
    });
  }
}

bool WakePacks::LoadPack(PackKind kind, std::string bytes, bool is_from_disk) {
  Result<DecodedPack> pack = DecodePack(std::move(bytes), MakePackKey(kind, database_name_));
  if (!pack) {
    CountPackEvent(kind, "damaged");
    spdlog::warn("pack_ignored database={} error={:?}", database_name_, pack.error().message);
    return false;
  }
  // The database id is unknown until the manifest arrives, so the key has a random one.
  Slot slot{std::make_shared<const PackDirectory>(std::move(pack->directory)),
            {.database_id = GenerateUniqueId(), .kind = CacheKind::kPack}};
  const SharedBytes data = ShareBytes(std::move(pack->data));
  cache_->InsertEntry(slot.data_key, {data}, data->size());
  slot.data = data;
  // Scans of other databases can turn a small cache over before the first query has ended.
  // An evicted pack that is pinned is outside the cache's limit.
  if (GetPendingFetchCount() > 0 &&
      !GetRuntime().GetMemoryBudget().IsResidentAbove(MemoryBudget::kOptionalTransfer)) {
    SpawnFiber([data] { SleepFor(kPinDuration); }, WorkTag());
  }
  slot.data_bytes = data->size();
  slot.is_from_disk = is_from_disk;
  std::unique_lock lock(mutex_);
  if (is_disk_attached_ && !is_from_disk) disk_->KeepPack(kind, *slot.directory, data);
  std::swap(slots_[kind], slot);
  EraseData(slot);
  last_use_time_ = GetTime();
  lock.unlock();
  recycler_->AddPack(weak_from_this(), data->size());
  return true;
}

}  // namespace wakedb
