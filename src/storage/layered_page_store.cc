#include "storage/layered_page_store.h"

#include <absl/cleanup/cleanup.h>

#include "base/metrics.h"
#include "runtime/read_mostly_mutex.h"
#include "storage/cache/cached_database.h"
#include "storage/compaction_policy.h"
#include "storage/layer/layer_writer.h"
#include "storage/pack/pack_writer.h"
#include "storage/restore_history.h"
#include "storage/spilling_write_set.h"
#include "storage/tail_reservation.h"

namespace wakedb {
namespace {

// The indexes that name the previous trees of changed pages are nearly always in memory.
constexpr Duration kTreeLookupTimeout = 1s;
// Bytes of changed pages per byte of a tail. A flush reads and encodes every changed page, so a
// tail of small deltas needs far more memory than it frees.
constexpr uint64_t kMaxFlushAmplification = 2;

// The pools of one kind of upload, and how many of one database's have failed in sequence.
struct UploadPools {
  // `record_bytes` are uploaded beside the pages.
  Result<TransferPermit> ReserveBuffers(uint64_t page_bytes, uint64_t record_bytes,
                                        TimePoint deadline) const {
    const bool is_small = page_bytes < kPageBatchBytes;
    MemoryPool& first_pool = is_small ? small_pool : large_pool;
    return ReserveTransferBuffers(failure_count > 0 ? retry_pool : first_pool,
                                  is_small ? EstimateCopyBufferBytes(page_bytes + record_bytes)
                                           : EstimateStreamBufferBytes(page_bytes),
                                  deadline, failure_count);
  }
  void RecordOutcome(bool is_success) { failure_count = is_success ? 0 : failure_count + 1; }

  MemoryPool& small_pool;
  MemoryPool& large_pool;
  MemoryPool& retry_pool;
  std::atomic<uint32_t> failure_count = 0;
};

// A database on the local disk needs its tree pack only after it has lost that disk.
constexpr uint64_t kVersionsPerLocalPackCheck = 16;

using PageSource = std::function<Status(std::span<const PageSet>, const PageBatchConsumer&)>;

// Returns the pages of `reader`, which replace those of `base`. The arguments outlive the result.
PageSource StreamChanges(const LayerSet& base, const PageReader& reader,
                         const ReadContext& context) {
  return [&](std::span<const PageSet> page_sets, const PageBatchConsumer& consumer) {
    const StoredSnapshot& snapshot = *base.GetSnapshot();
    Result<std::vector<TreeId>> tree_ids;
    return StreamPages(page_sets, snapshot.page_size, reader, [&](PageBatch& batch) {
      const std::span replaced_pages(
          batch.page_numbers.begin(),
          std::ranges::upper_bound(batch.page_numbers, snapshot.commit.page_count));
      ReadContext lookup_context{std::min(context.deadline, GetTime() + kTreeLookupTimeout),
                                 context.priority};
      // They only affect the layout, so the upload continues without them after an error.
      if (tree_ids) tree_ids = base.FindTrees(replaced_pages, lookup_context);
      if (tree_ids) batch.previous_tree_ids = *tree_ids;
      return consumer(batch);
    });
  };
}

class LayeredPageStore final : public PageStore {
 public:
  LayeredPageStore(const StorageResources& resources, ObjectStore& store, DatabaseId database_id,
                   StoredSnapshot base, std::shared_ptr<WakePacks> packs,
                   std::shared_ptr<CachedDatabase> disk)
      : resources_(resources),
        store_(store),
        database_id_(database_id),
        fetch_queue_(std::make_shared<FetchQueue>(store, database_id, resources.cache,
                                                  resources.options, std::move(packs),
                                                  std::move(disk))),
        pack_check_version_(base.lineage.version) {
    RefreshSnapshots(CreateHistory(LayerSet(fetch_queue_, std::move(base))));
  }

  std::shared_ptr<const StoredSnapshot> GetBase() override { return GetLayers().GetSnapshot(); }
  SnapshotRef GetVisibleSnapshot() override {
    const std::shared_lock lock(visible_mutex_);
    return visible_;
  }
  void PrefetchVisibleSnapshot() override {
    visible_mutex_.PrefetchShard();
    PrefetchMemory(&visible_, sizeof(visible_));
  }
  SnapshotRef GetHeadSnapshot() override { return LoadSnapshot(head_); }
  TailSize GetTailSize() override {
    const std::lock_guard lock(snapshot_mutex_);
    return tail_size_;
  }
  bool TryReserveTail(size_t added_bytes, TailAdmission admission) override {
    const std::lock_guard lock(update_mutex_);
    return tail_reservation_.TryReserveBytes(tail_size_.total_bytes, added_bytes, admission);
  }
  bool ShouldFlushForMemory() override {
    if (!GetRuntime().GetMemoryBudget().IsResidentAbove(MemoryBudget::kOptionalTransfer))
      return false;
    const uint64_t tail_bytes = GetTailBytes();
    if (tail_bytes == 0 || tail_bytes < resources_.options.min_reserved_tail_bytes) return false;
    const HistorySnapshotRef visible = LoadSnapshot(visible_);
    const PageSet pages =
        visible->GetHistory()->ListChangedPages(visible->GetGeneration(), visible->GetCommit().lsn);
    return pages.cardinality() * visible->GetPageSize() <= kMaxFlushAmplification * tail_bytes;
  }
  bool HasFailedFlush() const override { return flush_pools_.failure_count > 0; }
  Usage GetStoreUsage() const override { return fetch_queue_->GetReader().GetUsage(); }

  std::optional<std::vector<RecordRef>> GetRecordsAfter(Lsn lsn, size_t max_bytes) override {
    // A3: the history's visible LSN rises before readers get the snapshot.
    const HistorySnapshotRef visible = LoadSnapshot(visible_);
    return visible->GetHistory()->GetRecords(lsn, visible->GetCommit().lsn, max_bytes);
  }

  std::vector<PageNumber> ListWorkingSet() override { return GetHistory()->ListWorkingSet(); }

  std::unique_ptr<WriteSet> CreateWriteSet() override {
    return std::make_unique<SpillingWriteSet>(LoadSnapshot(head_), resources_.options);
  }

  std::unique_ptr<WriteSet> CreatePrivateWriteSet(SnapshotRef base) override {
    return std::make_unique<SpillingWriteSet>(
        std::static_pointer_cast<const HistorySnapshot>(std::move(base)), resources_.options);
  }

  Result<PageCommit> EncodeCommit(WriteSet& write_set, Epoch epoch, ReadContext& context) override {
    return static_cast<SpillingWriteSet&>(write_set).EncodeCommit(
        database_id_, epoch, resources_.options.page_encoding, context);
  }

  Result<StoredSnapshot> UploadBulkCommit(WriteSet& write_set, Epoch epoch,
                                          ReadContext& context) override {
    auto& changes = static_cast<SpillingWriteSet&>(write_set);
    const LayerSet layers = GetLayers();
    StoredSnapshot snapshot = *layers.GetSnapshot();
    if (const Lsn lsn = changes.GetBase()->GetCommit().lsn; lsn != snapshot.commit.lsn) {
      return MakeError(ErrorCode::kInternal,
                       "a bulk commit after LSN {} needs an empty tail, but the base LSN is {}",
                       lsn, snapshot.commit.lsn);
    }
    const PageSet pages = changes.ListChangedPages();
    ASSIGN_OR_RETURN(
        const TransferPermit permit,
        AcquireTransferPermit(resources_.transfer_limits->bulk_commits,
                              pages.cardinality() * snapshot.page_size, context.deadline));
    ASSIGN_OR_RETURN(const std::vector<PageSet> page_sets, layers.ReadPageSets(context));
    // It decodes, and may fetch, the previous images. No layer depends on it.
    Result<uint64_t> unchanged_checksum;
    TaskGroup checksum_task;
    checksum_task.SpawnTask(
        [&] { unchanged_checksum = changes.ComputeUnchangedChecksum(context); });
    snapshot.commit = changes.MakeCommitInfo(/*database_checksum=*/0);
    const auto read_pages = [&](std::span<const PageNumber> page_numbers) {
      Result<std::vector<PageRef>> images = changes.ReadChangedPages(page_numbers);
      if (images) {
        snapshot.commit.database_checksum ^=
            CombinePageChecksums(page_numbers, *images, snapshot.page_size);
      }
      return images;
    };
    Compaction replacement;
    EncodedHistoryEntry entry = EncodeHistoryEntry(*layers.GetSnapshot(), {});
    ASSIGN_OR_RETURN(
        replacement.outputs,
        UploadPages(snapshot, pages, StreamChanges(layers, read_pages, context), epoch, context,
                    /*monitored_permit=*/nullptr, &entry, /*has_parts=*/true));
    checksum_task.JoinAll();
    RETURN_IF_ERROR(unchanged_checksum);
    snapshot.commit.database_checksum ^= *unchanged_checksum;
    AppendHistoryLink(entry.link, snapshot);
    RunBlocking([&] { replacement.inputs = FindSupersededLayers(snapshot, page_sets, pages); });
    ApplyCompaction(replacement, snapshot);
    if (!replacement.inputs.empty()) snapshot.lineage.RecordDrop(GetWallTime());
    return snapshot;
  }

  void CacheBulkCommit(WriteSet& write_set) override {
    static_cast<SpillingWriteSet&>(write_set).TransferPages(*GetHistory());
  }

  Status AppendCommit(PageCommit commit) override {
    const std::lock_guard lock(update_mutex_);
    tail_reservation_.RecordAppend(GetRecordBytes(*commit.record));
    RETURN_IF_ERROR(head_->GetHistory()->AppendCommit(std::move(commit)));
    RefreshSnapshots(head_->GetHistory());
    return {};
  }

  void PublishCommits(Lsn lsn) override {
    const std::lock_guard lock(update_mutex_);
    head_->GetHistory()->PublishCommits(lsn);
    RefreshSnapshots(head_->GetHistory());
  }

  Result<StoredSnapshot> UploadTail(Epoch epoch, ReadContext& context) override {
    const HistorySnapshotRef visible = LoadSnapshot(visible_);
    StoredSnapshot snapshot = visible->GetGeneration().GetBase();
    const Lsn base_lsn = snapshot.commit.lsn;
    if (visible->GetCommit().lsn == base_lsn) return snapshot;
    auto records = visible->GetHistory()->GetRecords(base_lsn, visible->GetCommit().lsn, SIZE_MAX);
    if (!records) {
      return MakeError(ErrorCode::kUnavailable, "the base advanced past LSN {} during a flush",
                       base_lsn);
    }
    snapshot.commit = visible->GetCommit();
    snapshot.recent_requests.AddRecords(*records);
    const PageSet pages =
        visible->GetHistory()->ListChangedPages(visible->GetGeneration(), snapshot.commit.lsn);
    ASSIGN_OR_RETURN(const TransferPermit permit,
                     flush_pools_.ReserveBuffers(pages.cardinality() * snapshot.page_size,
                                                 GetTailBytes(), context.deadline));
    bool is_uploaded = false;
    const absl::Cleanup record_outcome = [&] { flush_pools_.RecordOutcome(is_uploaded); };
    const auto read_pages = [&](std::span<const PageNumber> page_numbers) {
      return visible->ReadPages(page_numbers, CachePolicy::kBypass, context);
    };
    Compaction extension;
    const size_t part_bytes = resources_.options.upload_part_bytes;
    const bool has_parts = GetTailSize().image_bytes >= part_bytes;
    EncodedHistoryEntry entry = EncodeHistoryEntry(
        visible->GetGeneration().GetBase(), has_parts ? std::span<const RecordRef>() : *records);
    Status parts_status;
    TaskGroup part_upload;
    if (has_parts) {
      part_upload.SpawnTask([&] {
        const StallMonitor monitor(&permit);
        parts_status = UploadHistoryParts(
            store_,
            {snapshot.GetStorageId(database_id_), epoch, GenerateRandom(), snapshot.commit.lsn},
            *records, part_bytes,
            {.deadline = context.deadline,
             .priority = context.priority,
             .tenant = database_id_.low,
             .stop_token = monitor.GetStopToken()},
            entry.link);
      });
    }
    ASSIGN_OR_RETURN(
        extension.outputs,
        UploadPages(snapshot, pages,
                    StreamChanges(visible->GetGeneration().GetLayers(), read_pages, context), epoch,
                    context, &permit, &entry, has_parts));
    part_upload.JoinAll();
    RETURN_IF_ERROR(parts_status);
    is_uploaded = true;
    AppendHistoryLink(entry.link, snapshot);
    ApplyCompaction(extension, snapshot);
    return snapshot;
  }

  void InstallBase(StoredSnapshot base) override {
    // Declared before the lock, so that the previous tail is freed after the lock is released.
    HistorySnapshotRef previous_head;
    const std::lock_guard lock(update_mutex_);
    previous_head = head_;
    if (base.commit.lsn < previous_head->GetGeneration().GetBaseLsn()) return;
    const LayerSet layers(fetch_queue_, std::move(base));
    const std::shared_ptr<PageHistory>& history = previous_head->GetHistory();
    const bool is_continued = history->AdvanceBase(layers);
    if (!is_continued) history->GetState().generation->MarkRetired();
    RefreshSnapshots(is_continued ? history : CreateHistory(layers));
    tail_reservation_.ShrinkToTail(tail_size_.total_bytes);
    fetch_queue_->DropPrefetches();
  }

  bool NeedsCompaction() override { return needs_compaction_; }

  Result<Compaction> UploadCompaction(Epoch epoch, ReadContext& context) override {
    return UploadSelectedPages(epoch, SelectPagesToCompact, context);
  }

  Result<Compaction> UploadInheritedPages(Epoch epoch, ReadContext& context) override {
    const auto select_pages = [&](const StoredSnapshot& base, std::span<const PageSet> page_sets,
                                  uint32_t pages_per_range) {
      return SelectInheritedPages(base, page_sets, pages_per_range,
                                  base.GetStorageId(database_id_));
    };
    return UploadSelectedPages(epoch, select_pages, context);
  }

  Result<Compaction> UploadSelectedPages(
      Epoch epoch, const std::function<decltype(SelectPagesToCompact)>& select_pages,
      ReadContext& context) {
    static auto& byte_count = RegisterCounter("wakedb_compaction_written_bytes_total",
                                              "Bytes of layers uploaded by compactions.");
    const LayerSet layers = GetLayers();
    const StoredSnapshot& base = *layers.GetSnapshot();
    ASSIGN_OR_RETURN(const std::vector<PageSet> page_sets, layers.ReadPageSets(context));
    Compaction compaction;
    PageSet pages;
    RunBlocking([&] {
      pages = select_pages(base, page_sets, GetPagesPerRange(resources_.options, base.page_size));
      compaction.inputs = FindSupersededLayers(base, page_sets, pages);
    });
    ASSIGN_OR_RETURN(const TransferPermit permit,
                     compaction_pools_.ReserveBuffers(pages.cardinality() * base.page_size,
                                                      /*record_bytes=*/0, context.deadline));
    const auto stream_pages = [&](auto output_sets, const PageBatchConsumer& consumer) {
      return layers.StreamPages(output_sets, context, consumer);
    };
    auto outputs = UploadPages(base, pages, stream_pages, epoch, context, &permit);
    compaction_pools_.RecordOutcome(outputs.has_value());
    ASSIGN_OR_RETURN(compaction.outputs, std::move(outputs));
    for (const LayerInfo& output : compaction.outputs) byte_count.Increment(output.size_bytes);
    return compaction;
  }

  Status UpdateWakePacks(ReadContext& context) override {
    WakePacks* const packs = fetch_queue_->GetReader().GetPacks();
    if (!packs) return {};
    const uint64_t version = GetBase()->lineage.version;
    const bool is_local = fetch_queue_->GetReader().IsLocal();
    if (is_local && version / kVersionsPerLocalPackCheck ==
                        pack_check_version_.exchange(version) / kVersionsPerLocalPackCheck) {
      return {};
    }
    const std::shared_ptr<PageHistory> history = GetHistory();
    const std::shared_ptr<Generation> generation = history->GetState().generation;
    const HistorySnapshot base(history, generation, generation->GetBase().commit);
    if (!is_local)
      RETURN_IF_ERROR(UpdateWorkingSetPack(base, *packs, *resources_.transfer_limits, context));
    return UpdateTreePack(base, *packs, *resources_.transfer_limits, context);
  }

 private:
  HistorySnapshotRef LoadSnapshot(const HistorySnapshotRef& member) {
    const std::lock_guard lock(snapshot_mutex_);
    return member;
  }

  std::shared_ptr<PageHistory> GetHistory() { return LoadSnapshot(head_)->GetHistory(); }
  LayerSet GetLayers() { return LoadSnapshot(head_)->GetGeneration().GetLayers(); }

  std::shared_ptr<PageHistory> CreateHistory(const LayerSet& base) const {
    return std::make_shared<PageHistory>(database_id_, base, resources_.cache);
  }

  bool ShouldCompact(const StoredSnapshot& base) const {
    const uint32_t pages_per_range = GetPagesPerRange(resources_.options, base.page_size);
    return IsCompactionDue(base, pages_per_range) &&
           !IsCompactionInherited(base, base.GetStorageId(database_id_), pages_per_range);
  }

  // Needs `update_mutex_`.
  void RefreshSnapshots(const std::shared_ptr<PageHistory>& history) {
    const PageHistory::State state = history->GetState();
    if (!head_ || &head_->GetGeneration() != state.generation.get()) {
      needs_compaction_ = ShouldCompact(state.generation->GetBase());
      if (CachedDatabase* const disk = fetch_queue_->GetReader().GetDisk())
        disk->AdvanceSnapshot(state.generation->GetLayers().GetSnapshot());
    }
    const auto reuse_or_create = [&](const HistorySnapshotRef& snapshot, const CommitInfo& commit) {
      const bool is_current = snapshot && snapshot->GetCommit().lsn == commit.lsn &&
                              &snapshot->GetGeneration() == state.generation.get();
      return is_current
                 ? snapshot
                 : std::make_shared<const HistorySnapshot>(history, state.generation, commit);
    };
    HistorySnapshotRef visible = reuse_or_create(visible_, state.visible);
    HistorySnapshotRef head = reuse_or_create(head_, state.head);
    const std::lock_guard lock(snapshot_mutex_);
    tail_size_ = state.tail_size;
    head_.swap(head);
    if (visible == visible_) return;
    const std::lock_guard visible_lock(visible_mutex_);
    visible_.swap(visible);
  }

  // Writes `pages` as layers at the commit of `snapshot`. Stores `entry` with them and completes
  // its link.
  Result<std::vector<LayerInfo>> UploadPages(const StoredSnapshot& snapshot, const PageSet& pages,
                                             const PageSource& stream_pages, Epoch epoch,
                                             const ReadContext& context,
                                             const TransferPermit* monitored_permit,
                                             EncodedHistoryEntry* entry = nullptr,
                                             bool has_parts = false) {
    LayerWriter writer(store_, *resources_.transfer_limits, resources_.options,
                       {.database_id = snapshot.GetStorageId(database_id_),
                        .epoch = epoch,
                        .lsn = snapshot.commit.lsn,
                        .page_size = snapshot.page_size,
                        .database_page_count = snapshot.commit.page_count,
                        .deadline = context.deadline,
                        .priority = context.priority,
                        .monitored_permit = monitored_permit,
                        .cache = &fetch_queue_->GetReader().GetCache(),
                        .disk = fetch_queue_->GetReader().GetDisk(),
                        .trailer = entry ? std::move(entry->bytes) : std::string()});
    std::vector<PageSet> page_sets;
    RunCpuTask(pages.cardinality() * sizeof(PageNumber), [&] {
      page_sets = SplitIntoLayers(
          pages, snapshot.commit.page_count,
          GetPagesPerRange(resources_.options, snapshot.page_size),
          has_parts ? resources_.options.upload_part_bytes / snapshot.page_size + 1 : UINT64_MAX);
    });
    RETURN_IF_ERROR(
        stream_pages(page_sets, [&](const PageBatch& batch) { return writer.AppendBatch(batch); }));
    Result<std::vector<LayerInfo>> layers = writer.FinishLayers();
    if (entry) {
      entry->link.object_id = writer.GetTrailerObjectId();
      entry->link.offset = writer.GetTrailerOffset();
    }
    return layers;
  }

  const StorageResources resources_;
  ObjectStore& store_;
  const DatabaseId database_id_;
  const std::shared_ptr<FetchQueue> fetch_queue_;
  std::atomic<uint64_t> pack_check_version_;

  // Computed once for each base, because maintenance polls it for every awake database.
  std::atomic<bool> needs_compaction_ = false;

  TransferLimits& limits_ = *resources_.transfer_limits;
  UploadPools flush_pools_{limits_.small_flushes, limits_.flushes, limits_.retried_flushes};
  UploadPools compaction_pools_{limits_.small_compactions, limits_.compactions,
                                limits_.retried_compactions};

  // Serializes state changes, and guards the next member. Readers never wait for it.
  std::mutex update_mutex_;
  TailReservation tail_reservation_{limits_, resources_.options.min_reserved_tail_bytes};
  // Writing the tail size or a snapshot needs both mutexes, and reading it needs either.
  std::mutex snapshot_mutex_;
  TailSize tail_size_;
  HistorySnapshotRef head_;
  // Also held when `visible_` is written, so that a query needs only this one.
  ReadMostlyMutex visible_mutex_;
  HistorySnapshotRef visible_;
};

}  // namespace

std::shared_ptr<PageStore> CreateLayeredPageStore(const StorageResources& resources,
                                                  ObjectStore& store, DatabaseId database_id,
                                                  StoredSnapshot base,
                                                  std::shared_ptr<WakePacks> packs,
                                                  std::shared_ptr<CachedDatabase> disk) {
  return std::make_shared<LayeredPageStore>(resources, store, database_id, std::move(base),
                                            std::move(packs), std::move(disk));
}

}  // namespace wakedb
