#include <numeric>

#include "runtime/memory_budget.h"
#include "storage/layer/layer_set.h"
#include "storage/layer_key.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

constexpr PageNumber kPageCount = 16384;

// Has prefetched its 8 MiB of pages, last page first.
struct ScannedDatabase : ModeledPageStore {
  explicit ScannedDatabase(size_t cache_bytes)
      : ModeledPageStore({.memory_cache_bytes = cache_bytes}), page_numbers(kPageCount) {
    LoadPages(1, kPageCount);
    ReopenWithoutCache();
    store.latency = 10ms;
    std::iota(page_numbers.rbegin(), page_numbers.rend(), 1);
    prefetch_context.handle_completion = [this] { ++completion_count; };
    pages->GetVisibleSnapshot()->PrefetchPages(page_numbers, prefetch_context);
    SleepFor(1s);
  }

  std::vector<PageNumber> page_numbers;
  ReadContext prefetch_context{kNoDeadline};
  size_t completion_count = 0;
};

SIMULATED_TEST(FetchQueueTest, PrefetchStaysABoundedDistanceAheadOfItsReader) {
  constexpr size_t kCacheBytes = 32 * kMiB;
  ScannedDatabase database(kCacheBytes);
  EXPECT_LT(database.pages->GetStoreUsage().store_read_bytes, kCacheBytes / 8);
  EXPECT_NE(database.pages->GetVisibleSnapshot()->FindCachedPage(kPageCount), nullptr);

  for (const PageNumber page_number : database.page_numbers)
    ASSERT_OK(database.ReadPage(page_number));
  EXPECT_LE(database.context.wait_time, 5 * database.store.latency);
  EXPECT_LE(database.pages->GetStoreUsage().store_read_bytes,
            database.pages->GetBase()->layers.at(0).size_bytes);
  EXPECT_EQ(database.store.get_count, database.prefetch_context.request_count);
  EXPECT_EQ(database.completion_count, database.prefetch_context.request_count);
}

SIMULATED_TEST(FetchQueueTest, ScannedPageJoinsTheWorkingSetAtItsSecondRead) {
  ScannedDatabase database(kGiB);
  ASSERT_OK(database.ReadPage(100));
  EXPECT_THAT(database.pages->ListWorkingSet(), testing::IsEmpty());
  ASSERT_OK(database.ReadPage(100));
  EXPECT_THAT(database.pages->ListWorkingSet(), testing::ElementsAre(100));
  EXPECT_EQ(database.context.round_count, 0);
}

SIMULATED_TEST(FetchQueueTest, WaitsForParallelRequestsAreOneRound) {
  ModeledPageStore database;
  database.LoadPages(1, kPageCount);
  database.ReopenWithoutCache();
  ASSERT_OK(database.ReadPage(1));
  database.context.round_count = 0;
  constexpr std::array kPageNumbers = {3000U, 6000U, 9000U};
  for (const PageNumber page_number : kPageNumbers) {
    database.store.latency += 100ms;
    database.pages->GetVisibleSnapshot()->PrefetchPages({&page_number, 1}, database.context);
    SleepFor(1ms);
  }
  for (const PageNumber page_number : kPageNumbers) {
    const TimePoint start_time = GetTime();
    ASSERT_OK(database.ReadPage(page_number));
    EXPECT_GT(GetTime(), start_time);
  }
  EXPECT_EQ(database.context.round_count, 1);
  ASSERT_OK(database.ReadPage(12000));
  EXPECT_EQ(database.context.round_count, 2);
}

SIMULATED_TEST(FetchQueueTest, QueryUsesAnEarlierPrefetchOfLowerPriority) {
  ModeledPageStore database;
  database.LoadPages(1, 64);
  database.store.latency = 100ms;
  ReadContext prefetch_context{kNoDeadline, StorePriority::kPrefetch};
  database.pages->GetVisibleSnapshot()->PrefetchPages(std::array{10U, 30U}, prefetch_context);
  SleepFor(90ms);
  ASSERT_OK_AND_ASSIGN(const PageRef image, database.ReadPage(20));
  EXPECT_EQ(std::string_view(image.get(), kPageSize), database.model[19]);
  EXPECT_LT(database.context.wait_time, 20ms);
  SleepFor(1s);
}

// Has requested 2,048 blocks of 2 KiB, each with its own fetch. About a quarter may start.
struct QueuedFetches : ModeledPageStore {
  explicit QueuedFetches(size_t resident_percent) {
    LoadPages(1, kPageCount / 2);
    StorageOptions options = MakeSmallOptions();
    options.merge_adjacent_blocks = false;
    queue = std::make_shared<FetchQueue>(store, id, std::make_shared<MemoryCache>(kMiB), options);
    const OpenSnapshot snapshot(queue, *pages->GetBase());
    PageLocator locator(snapshot);
    std::vector<PageNumber> page_numbers;
    for (PageNumber number = 1; number < kPageCount / 2; number += 4)
      page_numbers.push_back(number);
    auto requests = GetValueOrAbort(locator.LocatePages(page_numbers, context));
    GetRuntime().GetMemoryBudget().SetLimit(100 * kMiB);
    GetRuntime().GetMemoryBudget().SetResidentBytes(resident_percent * kMiB);
    queue->RequestBlocks(requests, CachePolicy::kFill, context);
    for (const BlockRequest& request : requests) fetches.push_back(request.fetch);
  }

  std::shared_ptr<FetchQueue> queue;
  std::vector<FetchRef> fetches;
};

SIMULATED_TEST(FetchQueueTest, ReleasesAFetchThatAReaderStartsOutOfOrder) {
  QueuedFetches database(/*resident_percent=*/0);
  const std::weak_ptr<Fetch> fetch = database.fetches.at(1500);
  ASSERT_FALSE(fetch.lock()->is_started);
  ASSERT_TRUE(database.queue->WaitForFetch(fetch.lock(), kNoDeadline));
  database.fetches.clear();
  SleepFor(1s);
  EXPECT_TRUE(fetch.expired());
}

SIMULATED_TEST(FetchQueueTest, MemoryPressureLimitsRunningAndQueuedPrefetches) {
  for (const bool has_pressure : {false, true}) {
    QueuedFetches database(/*resident_percent=*/has_pressure ? 80 : 0);
    EXPECT_EQ(std::ranges::count_if(database.fetches, &Fetch::is_started) <= 128, has_pressure);
    EXPECT_EQ(database.queue->IsFull(), has_pressure);
    for (const FetchRef& fetch : database.fetches) {
      ASSERT_TRUE(database.queue->WaitForFetch(fetch, GetTime() + 1s));
      ASSERT_OK(fetch->outcome.status);
    }
    SleepFor(1s);
  }
}

}  // namespace
}  // namespace wakedb
