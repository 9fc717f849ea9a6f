#include <numeric>

#include "storage/tree_demand.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

SIMULATED_TEST(ReadPathTest, InlineIndexesMakeAColdReadOneRequest) {
  ModeledPageStore database;
  database.LoadPages(1, 200);
  database.CommitPages({1, 150});
  database.FlushTail();
  database.ReopenWithoutCache();
  database.store.request_hook = [&](const StoreContext& context) {
    EXPECT_EQ(context.tenant, database.id.low);
    return Status();
  };
  ASSERT_OK(database.ReadPage(100));
  EXPECT_EQ(database.context.round_count, 1);
  EXPECT_EQ(database.store.get_count, 1);
}

SIMULATED_TEST(ReadPathTest, ConcurrentReadersShareOneRoundOfIndexesAndOneBlock) {
  ModeledPageStore database;
  database.LoadPages(1, 200);
  for (PageNumber i = 1; i <= 5; ++i) {
    database.CommitPages({i, 150 + i});
    database.FlushTail();
  }
  StoredSnapshot base = *database.pages->GetBase();
  for (LayerInfo& layer : base.layers) layer.inline_index.clear();
  database.pages->InstallBase(base);
  database.ReopenWithoutCache();
  database.store.latency = 100ms;
  const TimePoint start_time = GetTime();
  ASSERT_OK(RunConcurrently(10, 10, [&](size_t) -> Status {
    RETURN_IF_ERROR(database.ReadPage(100));
    return {};
  }));
  EXPECT_LT(GetTime() - start_time, 250ms);
  EXPECT_EQ(database.store.get_count, 10);  // 5 delta indexes, 4 base indexes, 1 block.
  EXPECT_EQ(database.context.request_count, 10);
}

SIMULATED_TEST(ReadPathTest, MergesNearbyBlocks) {
  for (const bool merge_adjacent_blocks : {true, false}) {
    StorageOptions options = MakeSmallOptions();
    options.merge_adjacent_blocks = merge_adjacent_blocks;
    options.base_layer_bytes = size_t{256} * kPageSize;
    ModeledPageStore database(options);
    database.LoadPages(1, 256);
    const SnapshotRef snapshot = database.pages->GetVisibleSnapshot();
    EXPECT_EQ(snapshot->FindCachedPage(9), nullptr);
    ASSERT_OK(
        snapshot->FetchPages(std::vector<PageNumber>{9, 1, 40, 5, 6, 1, 250}, database.context));
    EXPECT_EQ(database.store.get_count, merge_adjacent_blocks ? 2 : 5);
    EXPECT_EQ(snapshot->FindCachedPage(20) != nullptr, merge_adjacent_blocks);
    EXPECT_EQ(database.context.round_count, 1);
    EXPECT_NE(snapshot->FindCachedPage(9), nullptr);
  }
}

SIMULATED_TEST(ReadPathTest, CachesBlocksCompressed) {
  constexpr PageNumber kPageCount = 4000;
  StorageOptions options = MakeSmallOptions();
  options.block_bytes = size_t{32} * kPageSize;
  options.base_layer_bytes = size_t{kPageCount} * kPageSize;
  // Too small for a decoded copy of every block.
  options.memory_cache_bytes = size_t{kPageCount} * kPageSize * 3 / 2;
  ModeledPageStore database(options);
  database.LoadPages(1, kPageCount);
  database.ReopenWithoutCache();
  const SnapshotRef snapshot = database.pages->GetVisibleSnapshot();
  std::vector<PageNumber> page_numbers(kPageCount);
  std::iota(page_numbers.begin(), page_numbers.end(), 1);
  ASSERT_OK(snapshot->FetchPages(page_numbers, database.context));

  database.store.get_count = 0;
  ASSERT_OK(snapshot->FetchPages(page_numbers, database.context));
  snapshot->PrefetchPages(page_numbers, database.context);
  for (const PageNumber page_number : page_numbers) {
    const PageRef image = snapshot->FindCachedPage(page_number);
    ASSERT_NE(image, nullptr);
    ASSERT_EQ(std::string_view(image.get(), kPageSize), database.model[page_number - 1]);
  }
  SleepFor(1s);
  EXPECT_EQ(database.store.get_count, 0);
  EXPECT_EQ(database.context.round_count, 1);
}

SIMULATED_TEST(ReadPathTest, OnlyABurstPostponesItsHedges) {
  StorageOptions options = MakeSmallOptions();
  options.merge_adjacent_blocks = false;
  ModeledPageStore database(options);
  database.LoadPages(1, 800);
  database.store.latency = 25ms;
  size_t postponed_count = 0;
  database.store.request_hook = [&](const StoreContext& context) {
    postponed_count += context.min_hedge_interval > 0ms;
    return Status();
  };
  std::vector<PageNumber> page_numbers;
  for (PageNumber page = 1; page <= 400; page += 4) page_numbers.push_back(page);
  ASSERT_OK(database.pages->GetVisibleSnapshot()->FetchPages(page_numbers, database.context));
  EXPECT_EQ(database.context.round_count, 1);
  EXPECT_OK(database.ReadPage(800));
  EXPECT_EQ(database.store.get_count, 101);
  EXPECT_EQ(postponed_count, 100);
}

SIMULATED_TEST(ReadPathTest, ReadAheadBoundsTheSerialMissesOfAnyOrder) {
  constexpr PageNumber kPageCount = 4001;
  const auto count_rounds = [&](bool read_ahead, PageNumber stride) {
    StorageOptions options = MakeSmallOptions();
    options.read_ahead = read_ahead;
    ModeledPageStore database(options);
    database.LoadPages(1, kPageCount);
    for (PageNumber i = 0; i < kPageCount; ++i) {
      database.context.serial_miss_count = database.context.round_count;
      EXPECT_OK(database.ReadPage(1 + i * stride % kPageCount));
    }
    return database.context.round_count;
  };
  EXPECT_GE(count_rounds(false, 1), kPageCount / 4);
  for (const PageNumber stride : {1U, kPageCount - 1, 1237U}) {
    EXPECT_LE(count_rounds(true, stride), kReadAheadMissCount + 16) << stride;
  }
}

SIMULATED_TEST(ReadPathTest, FetchesATreeWholeOnlyAfterManyScatteredPrefetches) {
  constexpr PageNumber kPageCount = 8000;
  const auto fetches_last_page = [](PageNumber prefetch_count, bool read_ahead) {
    StorageOptions options = MakeSmallOptions();
    options.read_ahead = read_ahead;
    options.base_layer_bytes = size_t{kPageCount} / 4 * kPageSize;
    options.memory_cache_bytes = 256 * kMiB;
    options.layer_order = LayerOrder::kPage;
    ModeledPageStore database(options);
    database.LoadPages(1, kPageCount);
    database.context.tree_demand = std::make_shared<TreeDemand>();
    const SnapshotRef snapshot = database.pages->GetVisibleSnapshot();
    // Each prefetch has 100 pages of different blocks.
    for (PageNumber first_page = 1; first_page < prefetch_count * 1000; first_page += 1000) {
      std::vector<PageNumber> page_numbers;
      for (PageNumber offset = 0; offset < 1000; offset += 10)
        page_numbers.push_back(first_page + offset);
      // A repetition adds nothing to the demand.
      snapshot->PrefetchPages(page_numbers, database.context);
      snapshot->PrefetchPages(page_numbers, database.context);
    }
    SleepFor(1s);
    const PageRef image = snapshot->FindCachedPage(kPageCount);
    return image && std::string_view(image.get(), kPageSize) == database.model.back();
  };
  EXPECT_FALSE(fetches_last_page(2, true));
  EXPECT_TRUE(fetches_last_page(3, true));
  EXPECT_FALSE(fetches_last_page(3, false));
}

SIMULATED_TEST(ReadPathTest, QueryRetriesAfterJoiningAShedPrefetch) {
  ModeledPageStore database;
  database.LoadPages(1, 64);
  database.store.latency = 10ms;
  database.store.request_hook = [](const StoreContext& context) -> Status {
    if (context.priority == StorePriority::kPrefetch) {
      return MakeError(ErrorCode::kOverloaded, "shed");
    }
    return {};
  };
  ReadContext prefetch_context{kNoDeadline, StorePriority::kPrefetch};
  database.pages->GetVisibleSnapshot()->PrefetchPages(std::vector<PageNumber>{7}, prefetch_context);
  EXPECT_OK(database.ReadPage(7));
  EXPECT_EQ(database.store.get_count, 2);
}

SIMULATED_TEST(ReadPathTest, FetchOutlivesItsReaderAndPageStore) {
  ModeledPageStore database;
  database.LoadPages(1, 64);
  database.store.latency = 100ms;
  database.context.deadline = GetTime() + 10ms;
  EXPECT_ERROR(database.ReadPage(7), ErrorCode::kTimeout);
  database.pages =
      database.engine->OpenPageStore(database.store, database.id, *database.pages->GetBase());
  SleepFor(200ms);
  EXPECT_NE(database.pages->GetVisibleSnapshot()->FindCachedPage(7), nullptr);
}

SIMULATED_TEST(ReadPathTest, ForkSharesNoCachedData) {
  ModeledPageStore database;
  database.LoadPages(1, 64);
  ASSERT_OK(database.ReadPage(7));
  const auto fork = database.engine->OpenPageStore(database.store, GenerateUniqueId(),
                                                   *database.pages->GetBase());
  EXPECT_EQ(fork->GetVisibleSnapshot()->FindCachedPage(7), nullptr);
  EXPECT_TRUE(HasPages(*fork->GetVisibleSnapshot(), database.model));
}

SIMULATED_TEST(ReadPathTest, WarmPagesSurviveFlushAndCompactionOnPrimaryAndReplica) {
  ModeledPageStore database;
  database.LoadPages(1, 20);
  const auto replica_engine = CreateStorageEngine(MakeSmallOptions());
  const auto replica =
      replica_engine->OpenPageStore(database.store, database.id, *database.pages->GetBase());
  uint64_t compacted_page_count = 0;
  for (PageNumber i = 0; i < 20; ++i) {
    database.store.get_count = 0;
    const SnapshotRef previous_snapshot = replica->GetVisibleSnapshot();
    const PageImages previous_model = database.model;
    const RecordRef record = database.CommitPages({1, 1 + i});
    ASSERT_OK(replica->AppendCommit({record}));
    replica->PublishCommits(record->commit.lsn);
    EXPECT_TRUE(HasPages(*previous_snapshot, previous_model));
    EXPECT_TRUE(HasPages(*replica->GetVisibleSnapshot(), database.model));
    EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
    EXPECT_EQ(database.store.get_count > 0, i == 0);
    database.FlushTail();
    compacted_page_count += database.CompactFully();
    replica->InstallBase(*database.pages->GetBase());
  }
  EXPECT_GT(compacted_page_count, 0);
}

SIMULATED_TEST(ReadPathTest, WorkingSetExcludesPagesReadByFlushesAndPrefetches) {
  ModeledPageStore database;
  database.LoadPages(1, 64);
  const RecordRef record = database.CommitPages({3, 30});
  database.ReopenWithoutCache();
  ASSERT_OK(database.pages->AppendCommit({record}));
  database.pages->PublishCommits(record->commit.lsn);
  EXPECT_EQ(database.store.get_count, 0);
  ASSERT_OK(database.ReadPage(50));
  ASSERT_OK(database.ReadPage(30));
  ASSERT_OK(database.pages->GetVisibleSnapshot()->FetchPages(std::vector<PageNumber>{9},
                                                             database.context));
  database.FlushTail();
  EXPECT_THAT(database.pages->ListWorkingSet(), testing::ElementsAre(30, 50));
}

SIMULATED_TEST(ReadPathTest, ReadSucceedsEvenIfTheCacheEvictsItsBlock) {
  StorageOptions options = MakeSmallOptions();
  options.memory_cache_bytes = options.block_bytes;
  options.read_ahead = false;
  ModeledPageStore database(options);
  database.LoadPages(1, 8);
  database.CommitPages({2, 4, 6, 8});
  database.FlushTail();
  database.ReopenWithoutCache();
  EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
  EXPECT_EQ(database.store.get_count, 8);
}

}  // namespace
}  // namespace wakedb
