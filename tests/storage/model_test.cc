// Runs a writer, a flusher, a compactor, a replica and readers concurrently, and compares every
// page that they read with a plain copy of the database at each LSN.

#include "base/checksum.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

constexpr size_t kCommitCount = 300;
constexpr PageNumber kMaxPageCount = 200;

uint64_t GenerateBelow(uint64_t bound) { return GenerateRandom() % bound; }

StorageOptions GenerateOptions() {
  return {.memory_cache_bytes = size_t{512} << GenerateBelow(14),
          .max_write_set_memory_bytes = 16 * kPageSize,
          .max_resident_write_set_bytes = 32 * kPageSize,
          .upload_part_bytes = 8 * kPageSize,
          .block_bytes = kPageSize << GenerateBelow(4),
          .base_layer_bytes = kPageSize * (4 + GenerateBelow(100)),
          .merge_adjacent_blocks = GenerateBelow(4) != 0,
          .read_ahead = GenerateBelow(4) != 0,
          .working_set_pack_bytes = kPageSize * GenerateBelow(300)};
}

class ModelRun {
 public:
  void RunAndVerify() {
    primary_.store.request_hook = [](const StoreContext&) {
      SleepFor(AddJitter(2ms));
      return Status();
    };
    TaskGroup tasks;
    const auto repeat_step = [&](Duration interval, std::function<void()> step) {
      tasks.SpawnTask([this, interval, step = std::move(step)] {
        for (; versions_.size() <= kCommitCount && !testing::Test::HasFailure(); step()) {
          SleepFor(AddJitter(interval));
        }
      });
    };
    repeat_step(2ms, [&] { RunTransaction(); });
    repeat_step(8ms, [&] { PublishPrefix(*primary_.pages); });
    repeat_step(30ms, [&] { FlushTail(); });
    repeat_step(20ms, [&] { CompactLayers(); });
    repeat_step(6ms, [&] { AdvanceReplica(); });
    repeat_step(15ms, [&] { WakeFromPacks(); });
    for (int i = 0; i < 4; ++i) repeat_step(300us, [&] { ReadRandomPages(); });
    tasks.JoinAll();

    for (const SnapshotRef& snapshot : held_snapshots_) {
      EXPECT_TRUE(HasPages(*snapshot, versions_[snapshot->GetCommit().lsn]));
    }
    for (const StoredSnapshot& base : bases_) {
      EXPECT_TRUE(GetValueOrAbort(ExportToString(primary_.store, base)) ==
                  ConcatenatePages(versions_[base.commit.lsn]));
    }
    primary_.CompactFully();
    EXPECT_TRUE(HasPages(*primary_.pages->GetHeadSnapshot(), versions_.back()));
  }

 private:
  static void ChangeRandomPages(WriteSet& write_set, PageImages& model) {
    const std::string zeros(kPageSize, '\0');
    ReadContext context{kNoDeadline};
    for (size_t count = GenerateBelow(GenerateBelow(40) == 0 ? 300 : 8); count > 0; --count) {
      if (GenerateBelow(150) == 0) {
        model.resize(GenerateBelow(model.size() + 3), zeros);
        write_set.TruncatePages(model.size());
        continue;
      }
      const size_t choices[] = {GenerateBelow(3), GenerateBelow(model.size() + 1),
                                model.size() + GenerateBelow(3)};
      const size_t index = choices[GenerateBelow(3)] % kMaxPageCount;
      model.resize(std::max(model.size(), index + 1), zeros);
      const size_t offset = GenerateBelow(kPageSize);
      const size_t length = GenerateBelow(kPageSize - offset + 1) >> GenerateBelow(8);
      model[index].replace(offset, length, GenerateRandomBytes(length));
      ASSERT_OK(write_set.WritePage(index + 1, model[index]));

      const size_t read_index = GenerateBelow(model.size());
      ASSERT_OK_AND_ASSIGN(const PageRef image, write_set.ReadPage(read_index + 1, context));
      ASSERT_EQ(std::string_view(image.get(), kPageSize), model[read_index]);
    }
  }

  void RunTransaction() {
    PageStore& pages = *primary_.pages;
    const std::unique_ptr<WriteSet> write_set = pages.CreateWriteSet();
    PageImages model = versions_.back();
    ChangeRandomPages(*write_set, model);
    if (GenerateBelow(20) == 0) return;  // Rollback.
    versions_.push_back(model);
    if (write_set->IsBulk()) {
      pages.PublishCommits(write_set->GetBase()->GetCommit().lsn);
      FlushTail();
      const std::lock_guard lock(manifest_mutex_);
      InstallBase(
          GetValueOrAbort(pages.UploadBulkCommit(*write_set, kWriterEpoch, primary_.context)));
    } else {
      PageCommit commit =
          GetValueOrAbort(pages.EncodeCommit(*write_set, kWriterEpoch, primary_.context));
      if (GenerateBelow(10) == 0) commit.images.clear();
      ASSERT_OK(pages.AppendCommit(std::move(commit)));
    }
    uint64_t checksum = 0;
    for (size_t i = 0; i < model.size(); ++i) checksum ^= ComputeChecksum(model[i], i + 1);
    ASSERT_EQ(pages.GetHeadSnapshot()->GetCommit().database_checksum, checksum);
  }

  static void PublishPrefix(PageStore& pages) {
    const Lsn head_lsn = pages.GetHeadSnapshot()->GetCommit().lsn;
    pages.PublishCommits(head_lsn - std::min<uint64_t>(head_lsn, GenerateBelow(3)));
  }

  void InstallBase(const StoredSnapshot& base) {
    bases_.push_back(base);
    primary_.pages->InstallBase(base);
  }

  void FlushTail() {
    const std::lock_guard lock(manifest_mutex_);
    InstallBase(GetValueOrAbort(primary_.pages->UploadTail(kWriterEpoch, primary_.context)));
  }

  void CompactLayers() {
    if (!primary_.pages->NeedsCompaction()) return;
    const Compaction compaction =
        GetValueOrAbort(primary_.pages->UploadCompaction(kWriterEpoch, primary_.context));
    SleepFor(AddJitter(30ms));
    const std::lock_guard lock(manifest_mutex_);
    StoredSnapshot base = *primary_.pages->GetBase();
    if (ApplyCompaction(compaction, base)) InstallBase(base);
  }

  void AdvanceReplica() {
    const auto records = primary_.pages->GetRecordsAfter(
        replica_->GetHeadSnapshot()->GetCommit().lsn, GenerateBelow(16 * kKiB));
    for (const RecordRef& record : records.value_or(std::vector<RecordRef>())) {
      ASSERT_OK(replica_->AppendCommit({record}));
    }
    if (!records || GenerateBelow(10) == 0) replica_->InstallBase(*primary_.pages->GetBase());
    PublishPrefix(*replica_);
  }

  // Opens a random base, so the stored packs are those of an older or a newer one.
  void WakeFromPacks() {
    if (bases_.empty()) return;
    const StoredSnapshot base = bases_.rbegin()[GenerateBelow(bases_.size()) >> GenerateBelow(6)];
    const auto engine = CreateStorageEngine(GenerateOptions());
    const auto pages =
        engine->OpenPageStore(primary_.store, primary_.id, base, engine->CreateWakePacks("db"));
    ReadContext context{kNoDeadline};
    EXPECT_TRUE(HasPages(*pages->GetVisibleSnapshot(), PageImages(versions_[base.commit.lsn])));
    EXPECT_OK(pages->UpdateWakePacks(context));
  }

  SnapshotRef SelectSnapshot() {
    if (!held_snapshots_.empty() && GenerateBelow(2) == 0) {
      // Prefers recent snapshots, which read by undoing deltas.
      return held_snapshots_.rbegin()[GenerateBelow(held_snapshots_.size()) >> GenerateBelow(8)];
    }
    PageStore& pages = GenerateBelow(2) == 0 ? *primary_.pages : *replica_;
    SnapshotRef snapshot =
        GenerateBelow(4) == 0 ? pages.GetHeadSnapshot() : pages.GetVisibleSnapshot();
    if (GenerateBelow(50) == 0) held_snapshots_.push_back(snapshot);
    return snapshot;
  }

  void ReadRandomPages() {
    const SnapshotRef snapshot = SelectSnapshot();
    const CommitInfo& commit = snapshot->GetCommit();
    ASSERT_EQ(commit.page_count, versions_[commit.lsn].size());
    if (commit.page_count == 0) return;
    std::vector<PageNumber> page_numbers(3);
    for (PageNumber& page_number : page_numbers) {
      page_number = 1 + (GenerateBelow(commit.page_count) >> GenerateBelow(5));
    }
    ReadContext context{kNoDeadline};
    if (GenerateBelow(10) == 0) snapshot->PrefetchPages(page_numbers, context);
    ASSERT_OK(GenerateBelow(10) == 0 ? snapshot->FetchPages(page_numbers, context) : Status());
    for (const PageNumber page_number : page_numbers) {
      PageRef image = GenerateBelow(4) == 0 ? snapshot->FindCachedPage(page_number) : nullptr;
      if (!image) {
        ASSERT_OK_AND_ASSIGN(image, snapshot->ReadPage(page_number, context));
      }
      ASSERT_TRUE(std::string_view(image.get(), kPageSize) ==
                  versions_[commit.lsn][page_number - 1])
          << "page " << page_number << " at LSN " << commit.lsn;
    }
  }

  ModeledPageStore primary_{GenerateOptions()};
  const std::unique_ptr<StorageEngine> replica_engine_ = CreateStorageEngine(GenerateOptions());
  const std::shared_ptr<PageStore> replica_ =
      replica_engine_->OpenPageStore(primary_.store, primary_.id, *primary_.pages->GetBase());
  FiberMutex manifest_mutex_;
  // Indexed by LSN.
  std::vector<PageImages> versions_ = {PageImages()};
  std::vector<StoredSnapshot> bases_;
  std::vector<SnapshotRef> held_snapshots_;
};

TEST(ModelTest, EveryReadMatchesTheModel) {
  for (uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RunInSimulation([] { ModelRun().RunAndVerify(); }, seed);
  }
}

SIMULATED_TEST(ModelTest, CheckerDetectsOneChangedBit) {
  ModeledPageStore database;
  database.LoadPages(1, 10);
  EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
  database.model[6][100] ^= 1;
  EXPECT_FALSE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
}

}  // namespace
}  // namespace wakedb
