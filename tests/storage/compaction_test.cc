#include "tests/storage/compaction_model.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

constexpr uint32_t kRangeCount = 32;
// 2 GiB of 4 KiB pages.
constexpr PageNumber kPageCount = kRangeCount * CompactionModel::kPagesPerRange;

TEST(CompactionTest, ShortWakesCostFewPutsAndKeepTheInheritedBase) {
  constexpr int kWakeCount = 3000;
  CompactionModel model(kPageCount);
  for (int i = 0; i < kWakeCount; ++i) model.FlushAndCompact(12);
  EXPECT_LT(model.compaction_put_count, 0.2 * kWakeCount);
  EXPECT_LE(model.max_layer_count, kRangeCount + 28);
  EXPECT_LT(model.GetWriteAmplification(), 6);
  EXPECT_EQ(std::ranges::count(model.snapshot.layers, Lsn(), &LayerInfo::lsn), kRangeCount);
}

TEST(CompactionTest, SmallDatabasesCostFewPuts) {
  for (const PageNumber page_count : {2, 20, 300, 5000}) {
    CompactionModel model(page_count);
    for (int i = 0; i < 1000; ++i) model.FlushAndCompact(12);
    EXPECT_LT(model.compaction_put_count, 200);
    EXPECT_LE(model.max_layer_count, 21);
  }
}

TEST(CompactionTest, RandomWritesKeepSpaceAndLookupDepthBounded) {
  CompactionModel model(kPageCount);
  for (int i = 0; i < 500; ++i) model.FlushAndCompact(10'000);
  EXPECT_LT(model.max_space_amplification, 2);
  EXPECT_LE(model.max_layer_count, 3 * kRangeCount);
  EXPECT_LE(model.max_lookup_depth, 24);
  EXPECT_LT(model.GetWriteAmplification(), 4.5);
}

TEST(CompactionTest, GrowthByInsertsProducesBaseLayers) {
  CompactionModel model(2);
  while (model.snapshot.commit.page_count < kPageCount) model.FlushAndCompact(100, 700);
  const auto base_layer_count =
      std::ranges::count_if(model.snapshot.layers, [](const LayerInfo& layer) {
        return layer.IsDense() && layer.page_count == CompactionModel::kPagesPerRange;
      });
  EXPECT_GE(base_layer_count, kRangeCount - 4);
  EXPECT_LT(model.GetWriteAmplification(), 4);
}

SIMULATED_TEST(CompactionTest, ReclaimsTruncatedPages) {
  ModeledPageStore database;
  database.LoadPages(1, 640);
  const auto write_set = database.pages->CreateWriteSet();
  write_set->TruncatePages(64);
  database.model.resize(64);
  ASSERT_OK(database.pages->AppendCommit(
      GetValueOrAbort(database.pages->EncodeCommit(*write_set, kWriterEpoch, database.context))));
  database.pages->PublishCommits(2);
  database.FlushTail();
  EXPECT_EQ(database.CompactFully(), 0);
  EXPECT_EQ(database.pages->GetBase()->layers.size(), 1);
  EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
}

SIMULATED_TEST(CompactionTest, AppliesBelowNewerLayersAndOnlyOnce) {
  ModeledPageStore database;
  database.LoadPages(1, 100);
  while (!database.pages->NeedsCompaction()) {
    database.CommitPages({1, 70});
    database.FlushTail();
  }
  ASSERT_OK_AND_ASSIGN(const Compaction compaction,
                       database.pages->UploadCompaction(kWriterEpoch, database.context));
  database.CommitPages({70});
  database.FlushTail();
  StoredSnapshot snapshot = *database.pages->GetBase();
  ASSERT_TRUE(ApplyCompaction(compaction, snapshot));
  EXPECT_TRUE(GetValueOrAbort(ExportToString(database.store, snapshot)) ==
              ConcatenatePages(database.model));
  const StoredSnapshot compacted = snapshot;
  EXPECT_FALSE(ApplyCompaction(compaction, snapshot));
  EXPECT_EQ(snapshot, compacted);
}

SIMULATED_TEST(CompactionTest, ForkPostponesTheCompactionOfItsSource) {
  ModeledPageStore database;
  database.LoadPages(1, 64);
  const auto flush_one_page = [&] {
    database.CommitPages({7});
    database.FlushTail();
  };
  while (!database.pages->NeedsCompaction()) flush_one_page();
  database.pages = database.engine->OpenPageStore(database.store, GenerateUniqueId(),
                                                  *database.pages->GetBase());
  flush_one_page();
  EXPECT_FALSE(database.pages->NeedsCompaction());
  for (int count = 0; count < 7; ++count) flush_one_page();
  EXPECT_TRUE(database.pages->NeedsCompaction());
}

}  // namespace
}  // namespace wakedb
