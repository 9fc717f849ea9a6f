#include <gtest/gtest.h>

#include "base/envelope.h"
#include "runtime/simulation/simulation.h"
#include "storage/pack/wake_packs.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

void OpenWithPacks(ModeledPageStore& database, const StoredSnapshot& base) {
  database.pages = database.engine->OpenPageStore(database.store, database.id, base,
                                                  database.engine->CreateWakePacks("db"));
  database.engine->DropCachedData(database.id);
  SleepFor(1ms);
  database.store.get_count = database.store.put_count = 0;
}

void PackFirstPages(ModeledPageStore& database) {
  database.LoadPages(1, 40);
  OpenWithPacks(database, *database.pages->GetBase());
  EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
  EXPECT_OK(database.pages->UpdateWakePacks(database.context));
}

size_t CountGetsOfColdScan(ModeledPageStore& database) {
  OpenWithPacks(database, *database.pages->GetBase());
  EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
  return database.store.get_count;
}

// Imports `file` and opens it without a stored pack.
void ImportFile(ModeledPageStore& database, const std::string& file) {
  OpenWithPacks(database,
                GetValueOrAbort(ImportDatabaseFile(
                    database.store, database.id, MakeByteSource(file), kGiB, MakeSmallOptions())));
}

void UpdatePacksAndReopen(ModeledPageStore& database) {
  ASSERT_OK(database.pages->UpdateWakePacks(database.context));
  OpenWithPacks(database, *database.pages->GetBase());
}

std::string ReadPackBytes(ModeledPageStore& database, PackKind kind) {
  return GetValueOrAbort(database.store.GetObject(MakePackKey(kind, "db"), {}, {kNoDeadline}))
      .bytes;
}

SIMULATED_TEST(WakePackTest, StalePackServesUnchangedPages) {
  ModeledPageStore database;
  PackFirstPages(database);
  EXPECT_EQ(CountGetsOfColdScan(database), 0);
  EXPECT_OK(database.pages->UpdateWakePacks(database.context));
  EXPECT_EQ(database.store.put_count, 0);
  database.CommitPages({7});
  database.FlushTail();
  EXPECT_EQ(CountGetsOfColdScan(database), 1);
}

SIMULATED_TEST(WakePackTest, WorkingSetPackIgnoresScansAndDropsUnusedPages) {
  StorageOptions options = MakeSmallOptions();
  options.working_set_pack_bytes = 8 * kKiB;
  ModeledPageStore database(options);
  database.LoadPages(1, 1000);
  const auto run_period = [&](PageNumber first_page, PageNumber last_page) {
    OpenWithPacks(database, *database.pages->GetBase());
    for (PageNumber page = first_page; page <= last_page; ++page)
      EXPECT_OK(database.ReadPage(page));
    EXPECT_OK(database.pages->UpdateWakePacks(database.context));
    return ReadPackBytes(database, kWorkingSetPack);
  };
  const std::string full_pack = run_period(801, 864);
  EXPECT_TRUE(run_period(2, 800) == full_pack);
  EXPECT_LT(run_period(900, 900).size(), full_pack.size() * 3 / 4);
}

bool IsWorkingSetWritten(bool has_ready_wake) {
  ModeledPageStore database;
  database.LoadPages(1, 400);
  OpenWithPacks(database, *database.pages->GetBase());
  EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
  TaskGroup wakes;
  wakes.SpawnTask([&] {
    const WorkScope scope(WorkClass::kWake);
    while (has_ready_wake) YieldFiber();
  });
  const WorkScope scope(WorkClass::kBackground);
  ReadContext context{GetTime() + 80ms};
  EXPECT_OK(database.pages->UpdateWakePacks(context));
  has_ready_wake = false;
  return database.store.GetObject(MakePackKey(kWorkingSetPack, "db"), {}, {kNoDeadline})
      .has_value();
}

TEST(WakePackTest, WorkingSetIsEncodedOnlyInIdleTime) {
  RunSimulation(1, [](Simulation& simulation) {
    Future<bool> completion;
    const auto run_updates = [&] {
      EXPECT_FALSE(IsWorkingSetWritten(/*has_ready_wake=*/true));
      EXPECT_TRUE(IsWorkingSetWritten(/*has_ready_wake=*/false));
      completion.SetValue(true);
    };
    simulation.StartProcess("node", run_updates).SetTimeSliceCost(100us);
    completion.WaitForValue();
  });
}

// Wakes use 90% of the worker's time for `busy_duration`, which leaves enough for the encoding.
bool IsWorkingSetWrittenBesideWakes(Duration busy_duration) {
  ModeledPageStore database;
  database.LoadPages(1, 40);
  OpenWithPacks(database, *database.pages->GetBase());
  EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
  TaskGroup wakes;
  wakes.SpawnTask([end_time = GetTime() + busy_duration] {
    const WorkScope scope(WorkClass::kWake);
    for (; GetTime() < end_time; SleepFor(1ms)) {
      for (int slice = 0; slice < 90; ++slice) YieldFiber();
    }
  });
  SleepFor(1s);
  const WorkScope scope(WorkClass::kBackground);
  ReadContext context{GetTime() + 8s};
  EXPECT_OK(database.pages->UpdateWakePacks(context));
  return database.store.GetObject(MakePackKey(kWorkingSetPack, "db"), {}, {kNoDeadline})
      .has_value();
}

TEST(WakePackTest, WorkingSetWaitsForCpuHeadroom) {
  RunSimulation(1, [](Simulation& simulation) {
    Future<bool> completion;
    const auto run_updates = [&] {
      EXPECT_FALSE(IsWorkingSetWrittenBesideWakes(4s));
      EXPECT_TRUE(IsWorkingSetWrittenBesideWakes(2s));
      completion.SetValue(true);
    };
    simulation.StartProcess("node", run_updates).SetTimeSliceCost(100us);
    completion.WaitForValue();
  });
}

SIMULATED_TEST(WakePackTest, FullEncodingQueueKeepsTheStoredWorkingSet) {
  ModeledPageStore database;
  PackFirstPages(database);
  const std::string stored_pack = ReadPackBytes(database, kWorkingSetPack);
  database.LoadPages(1, 40);
  OpenWithPacks(database, *database.pages->GetBase());
  EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), database.model));
  Semaphore& encodings = database.engine->GetTransferLimits().pack_encodings;
  while (encodings.AcquirePermit(GetTime())) continue;
  for (const bool is_busy : {true, false}) {
    ReadContext context{GetTime() + 8s};
    EXPECT_OK(database.pages->UpdateWakePacks(context));
    EXPECT_EQ(ReadPackBytes(database, kWorkingSetPack) == stored_pack, is_busy);
    encodings.ReleasePermit();
  }
}

SIMULATED_TEST(WakePackTest, ForeignAndDamagedPacksAreIgnored) {
  ModeledPageStore database;
  PackFirstPages(database);
  const std::string key = MakePackKey(kWorkingSetPack, "db");
  std::string bytes = ReadPackBytes(database, kWorkingSetPack);
  ModeledPageStore recreated;
  recreated.LoadPages(1, 40);
  ASSERT_OK(recreated.store.PutObject(key, ShareBytes(bytes), {}, {kNoDeadline}));
  EXPECT_GT(CountGetsOfColdScan(recreated), 0);
  bytes[bytes.size() / 2] ^= 1;
  ASSERT_OK(database.store.PutObject(key, ShareBytes(bytes), {}, {kNoDeadline}));
  EXPECT_GT(CountGetsOfColdScan(database), 0);
}

SIMULATED_TEST(WakePackTest, ReadUsesTheFasterOfPackAndLayer) {
  for (const bool is_pack_slow : {false, true}) {
    ModeledPageStore database;
    PackFirstPages(database);
    database.store.latency = is_pack_slow ? 2000ms : 20ms;
    OpenWithPacks(database, *database.pages->GetBase());
    database.store.latency = is_pack_slow ? 20ms : 2000ms;
    const TimePoint start_time = GetTime();
    EXPECT_OK(database.ReadPage(5));
    EXPECT_LT(GetTime() - start_time, 25ms);
    SleepFor(10s);
  }
}

SIMULATED_TEST(WakePackTest, FirstPageIsRequestedOnlyIfThePackIsLate) {
  for (const bool is_pack_late : {false, true}) {
    ModeledPageStore database;
    PackFirstPages(database);
    database.store.latency = is_pack_late ? 2000ms : 20ms;
    OpenWithPacks(database, *database.pages->GetBase());
    database.store.latency = 10ms;
    database.context.request_count = 0;
    const TimePoint start_time = GetTime();
    EXPECT_OK(database.ReadPage(1));
    EXPECT_LT(GetTime() - start_time, is_pack_late ? kMaxWakePackWait + 15ms : 25ms);
    EXPECT_EQ(database.context.request_count, is_pack_late ? 1 : 0);
    SleepFor(10s);
  }
}

SIMULATED_TEST(WakePackTest, TreePackHoldsEveryInteriorPage) {
  ModeledPageStore database;
  const std::string file = BuildSqliteFile("PRAGMA page_size = 512");
  ImportFile(database, file);
  UpdatePacksAndReopen(database);
  constexpr char kTableInteriorType = 5;
  size_t interior_count = 0;
  for (size_t offset = 0; offset < file.size(); offset += kPageSize) {
    if (file[offset] != kTableInteriorType) continue;
    ++interior_count;
    ASSERT_OK_AND_ASSIGN(const PageRef image, database.ReadPage(offset / kPageSize + 1));
    EXPECT_EQ(std::string_view(image.get(), kPageSize), file.substr(offset, kPageSize));
  }
  EXPECT_GT(interior_count, 5);
  EXPECT_EQ(database.store.get_count, 0);
}

SIMULATED_TEST(WakePackTest, TreePackHoldsTheOverflowPagesOfTheSchema) {
  ModeledPageStore database;
  const std::string file = BuildSqliteFile(fmt::format(
      "PRAGMA page_size = 512; CREATE TABLE long_definition(value DEFAULT '{:~>5000}')", ""));
  ImportFile(database, file);
  UpdatePacksAndReopen(database);
  size_t overflow_count = 0;
  for (size_t offset = 0; offset < file.size(); offset += kPageSize) {
    if (file.substr(offset + sizeof(PageNumber), 8) != "~~~~~~~~") continue;
    ++overflow_count;
    EXPECT_OK(database.ReadPage(offset / kPageSize + 1));
  }
  EXPECT_GE(overflow_count, 9);
  EXPECT_EQ(database.store.get_count, 0);
}

SIMULATED_TEST(WakePackTest, TreePackHoldsTheStatisticsTables) {
  ModeledPageStore database;
  const std::string file = BuildSqliteFile(R"(PRAGMA page_size = 512; ANALYZE sqlite_schema;
      PRAGMA writable_schema = ON;
      CREATE TABLE IF NOT EXISTS sqlite_stat4(tbl, idx, neq, nlt, ndlt, sample);
      WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 200)
      INSERT INTO sqlite_stat1 SELECT 'statistics', id, id FROM ids;
      INSERT INTO sqlite_stat4(tbl, idx, neq) SELECT * FROM sqlite_stat1)");
  ImportFile(database, file);
  UpdatePacksAndReopen(database);
  size_t page_count = 0;
  for (size_t offset = 0; offset < file.size(); offset += kPageSize) {
    if (!file.substr(offset, kPageSize).contains("statistics")) continue;
    ++page_count;
    EXPECT_OK(database.ReadPage(offset / kPageSize + 1));
  }
  EXPECT_GE(page_count, 18);
  EXPECT_EQ(database.store.get_count, 0);
}

SIMULATED_TEST(WakePackTest, OnlyFastGrowthEvictsAnUnusedPackAndOnlyOnce) {
  StorageOptions options = MakeSmallOptions();
  options.read_ahead = false;
  options.wake_pack_growth_bytes = 32 * kKiB;
  ModeledPageStore database(options);
  PackFirstPages(database);
  OpenWithPacks(database, *database.pages->GetBase());
  std::vector<std::shared_ptr<WakePacks>> other_packs;
  const auto count_gets_after_wakes = [&](PageNumber page_number, bool stay_awake) {
    SleepFor(10s);
    for (int i = 0; i < 20; ++i) {
      other_packs.emplace_back(database.engine->CreateWakePacks("db"))
          ->StartFetches(database.store);
      SleepFor(1ms);
      if (!stay_awake) other_packs.clear();
    }
    database.store.get_count = 0;
    EXPECT_OK(database.ReadPage(page_number));
    SleepFor(1ms);
    EXPECT_OK(database.ReadPage(page_number + 5));
    return database.store.get_count.load();
  };
  EXPECT_EQ(count_gets_after_wakes(10, false), 0);
  EXPECT_EQ(count_gets_after_wakes(20, true), 2);  // The first page, and the pack.
  EXPECT_EQ(count_gets_after_wakes(30, true), 0);
}

SIMULATED_TEST(WakePackTest, EvictionWaitsForReadersAndIncludesDecodedIndexes) {
  ModeledPageStore database;
  PackFirstPages(database);
  const auto packs = database.engine->CreateWakePacks("db");
  packs->StartFetches(database.store);
  MemoryCache& cache = database.engine->GetCache();
  const CacheKey index_key{.database_id = database.id, .kind = CacheKind::kIndex};
  cache.InsertEntry(index_key, {ShareBytes("index")}, 5);
  packs->AddDecodedIndex(index_key);
  packs->BeginRead(1);
  SleepFor(10s);
  EXPECT_FALSE(packs->EvictIfIdle(GetTime()));
  EXPECT_TRUE(cache.PeekEntry(index_key).data);
  packs->EndRead();
  EXPECT_TRUE(packs->EvictIfIdle(GetTime()));
  EXPECT_FALSE(cache.PeekEntry(index_key).data);
}

SIMULATED_TEST(WakePackTest, EvictedWorkingSetIsReplacedOnlyByAMuchLargerOne) {
  ModeledPageStore database;
  PackFirstPages(database);
  database.LoadPages(41, 200);
  for (const PageNumber last_page : {102, 150, 200}) {
    const auto packs = database.engine->CreateWakePacks("db");
    database.pages = database.engine->OpenPageStore(database.store, database.id,
                                                    *database.pages->GetBase(), packs);
    const std::string previous_pack = ReadPackBytes(database, kWorkingSetPack);
    for (PageNumber page = 100; page <= last_page; ++page) EXPECT_OK(database.ReadPage(page));
    SleepFor(1s);
    ASSERT_TRUE(packs->EvictIfIdle(GetTime()));
    EXPECT_OK(database.pages->UpdateWakePacks(database.context));
    EXPECT_EQ(ReadPackBytes(database, kWorkingSetPack) == previous_pack, last_page < 200);
  }
}

SIMULATED_TEST(WakePackTest, RewrittenTreePackKeepsTheIndexes) {
  ModeledPageStore database;
  ImportFile(database, BuildSqliteFile("PRAGMA page_size = 512"));
  for (int rewrite = 0; rewrite < 3; ++rewrite) {
    StoredSnapshot base = *database.pages->GetBase();
    for (LayerInfo& layer : base.layers) layer.inline_index.clear();
    OpenWithPacks(database, base);
    ASSERT_OK(database.pages->UpdateWakePacks(database.context));
    EXPECT_EQ(database.store.put_count, 1);
    ASSERT_OK_AND_ASSIGN(const DecodedPack pack,
                         DecodePack(ReadPackBytes(database, kTreePack), ""));
    // A partial pack with the same indexes makes the next rewrite due.
    PackBuilder builder(base, kMiB);
    builder.MarkPartial();
    for (size_t i = 0; i < base.layers.size(); ++i) {
      const PackedLayer& layer = pack.directory.layers.at(i);
      ASSERT_EQ(layer.index_size, base.layers[i].index_size_bytes) << "rewrite " << rewrite;
      builder.AddIndex(i, pack.data.substr(layer.index_offset, layer.index_size));
    }
    ASSERT_OK(database.store.PutObject(MakePackKey(kTreePack, "db"),
                                       ShareBytes(builder.EncodePack()), {}, {kNoDeadline}));
  }
}

SIMULATED_TEST(WakePackTest, SlowTreePackBuildResumesFromAPartialPack) {
  StorageOptions options = MakeSmallOptions();
  options.tree_pack_bytes = 64 * kKiB;
  ModeledPageStore database(options);
  ImportFile(database, BuildSqliteFile(R"(PRAGMA page_size = 512;
      CREATE TABLE keys(key PRIMARY KEY) WITHOUT ROWID;
      WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 40000)
      INSERT INTO keys SELECT printf('%-60d', id * 7919 % 40009) FROM ids)"));
  UpdatePacksAndReopen(database);
  const std::string expected_pack = ReadPackBytes(database, kTreePack);
  ASSERT_FALSE(DecodePack(expected_pack, "").value().directory.outline_groups.empty());
  ASSERT_OK(database.store.DeleteObject(MakePackKey(kTreePack, "db"), {kNoDeadline}));

  size_t update_count = 0;
  do {
    ASSERT_LT(++update_count, 20);
    OpenWithPacks(database, *database.pages->GetBase());
    database.store.latency = 100ms;
    ReadContext context{GetTime() + 3s};
    ASSERT_OK(database.pages->UpdateWakePacks(context));
    database.store.latency = 0ms;
  } while (ReadPackBytes(database, kTreePack) != expected_pack);
  EXPECT_GT(update_count, 1);
}

SIMULATED_TEST(WakePackTest, QueryAbandonsAStalledPrefetch) {
  ModeledPageStore database;
  database.LoadPages(1, 8);
  database.ReopenWithoutCache();
  database.store.request_hook = [](const StoreContext& context) {
    SleepFor(context.priority == StorePriority::kPrefetch ? 4000ms : 20ms);
    return Status();
  };
  ReadContext context{kNoDeadline, StorePriority::kPrefetch};
  database.pages->GetVisibleSnapshot()->PrefetchPages(std::array{1U}, context);
  const TimePoint start_time = GetTime();
  EXPECT_OK(database.ReadPage(1));
  EXPECT_LT(GetTime() - start_time, 150ms);
  SleepFor(10s);
}

}  // namespace
}  // namespace wakedb
