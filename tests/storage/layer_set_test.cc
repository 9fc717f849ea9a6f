#include <gtest/gtest.h>

#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

// Pages 1 to 40 are in a base layer with an inline index. Pages 1, 5 and 40 are also in a newer
// layer, whose index needs a GET.
void OpenWithSparseLayer(ModeledPageStore& database) {
  database.LoadPages(1, 40);
  database.CommitPages({1, 5, 40});
  database.FlushTail();
  StoredSnapshot base = *database.pages->GetBase();
  base.layers.back().inline_index.clear();
  database.pages = database.engine->OpenPageStore(database.store, database.id, base);
  database.engine->DropCachedData(database.id);
}

SIMULATED_TEST(LayerSetTest, IncompleteLookupDoesNotCacheAnOlderLayer) {
  ModeledPageStore database;
  OpenWithSparseLayer(database);
  EXPECT_FALSE(database.pages->GetVisibleSnapshot()->FindCachedPage(5));
  EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
}

// The handler belongs to a request, which can end before its prefetch does.
SIMULATED_TEST(LayerSetTest, PrefetchThatWaitsForAnIndexDoesNotCallTheWaitHandler) {
  ModeledPageStore database;
  OpenWithSparseLayer(database);
  database.store.latency = 10ms;
  int call_count = 0;
  ReadContext context{.deadline = kNoDeadline, .handle_wait = [&] { ++call_count; }};
  database.pages->GetVisibleSnapshot()->PrefetchPages(std::array{5U}, context);
  SleepFor(1s);
  EXPECT_TRUE(database.pages->GetVisibleSnapshot()->FindCachedPage(5));
  EXPECT_EQ(call_count, 0);
}

SIMULATED_TEST(LayerSetTest, RepeatedLookupSkipsTheIndexesOfNewerLayers) {
  ModeledPageStore database;
  OpenWithSparseLayer(database);
  for (const size_t expected_get_count : {2, 1}) {
    database.store.get_count = 0;
    ASSERT_OK(database.ReadPage(20));
    EXPECT_EQ(database.store.get_count, expected_get_count);
    database.engine->DropCachedData(database.id);
  }
}

}  // namespace
}  // namespace wakedb
