#include "storage/cache/disk_cache.h"

#include <deque>

#include "runtime/simulation/simulated_cache_directory.h"
#include "runtime/simulation/simulation.h"
#include "storage/cache/cache_metrics.h"
#include "storage/layer_key.h"
#include "storage/pack/wake_packs.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

// 16 layers of about 50 KiB.
constexpr PageNumber kPageCount = 1024;
constexpr uint64_t kDatabaseBytes = 900 * kKiB;

struct StoredDatabase : ModeledPageStore {
  StoredDatabase() {
    LoadPages(1, kPageCount);
    store.latency = 20ms;
  }

  const std::string name = id.ToString();
};

// A process with a disk that outlives it.
class CachingNode {
 public:
  CachingNode(Simulation& simulation, uint64_t cache_bytes) : simulation_(simulation) {
    options.cache_directory = disk;
    options.cache_bytes = cache_bytes;
    options.read_ahead = false;
    RestartProcess();
  }

  void RestartProcess() {
    if (process_ != nullptr) process_->Kill();
    Future<bool> started;
    process_ = &simulation_.StartProcess("node", [&] {
      engine_ = &engines_.emplace_back(CreateStorageEngine(options));
      GetCache().StartCache();
      runtime_ = &GetRuntime();
      started.SetValue(true);
    });
    started.WaitForValue();
  }

  void RunInProcess(const std::function<void()>& function) {
    Future<bool> finished;
    runtime_->SpawnFiber(0, [&] {
      function();
      finished.SetValue(true);
    });
    finished.WaitForValue();
  }

  SimulatedProcess& GetProcess() { return *process_; }
  DiskCache& GetCache() { return *(*engine_)->GetDiskCache(); }

  std::shared_ptr<PageStore> OpenPages(StoredDatabase& database, DatabaseId id,
                                       DatabaseCachePolicy policy = DatabaseCachePolicy::kAuto) {
    (*engine_)->DropCachedData(id);
    return (*engine_)->OpenPageStore(database.store, id, *database.pages->GetBase(),
                                     (*engine_)->CreateWakePacks(id.ToString()), policy);
  }

  // Wakes the database as `id`, checks every `stride`th page, and returns the GETs of layers.
  uint64_t VisitDatabase(StoredDatabase& database, PageNumber stride, PageNumber first_page = 1,
                         std::optional<DatabaseId> id = std::nullopt,
                         DatabaseCachePolicy policy = DatabaseCachePolicy::kAuto) {
    uint64_t get_count = 0;
    RunInProcess([&] {
      const auto pages = OpenPages(database, id.value_or(database.id), policy);
      ReadContext context{kNoDeadline};
      for (PageNumber page = first_page; page <= database.model.size(); page += stride) {
        ASSERT_OK_AND_ASSIGN(const PageRef image,
                             pages->GetVisibleSnapshot()->ReadPage(page, context));
        ASSERT_EQ(std::string_view(image.get(), kPageSize), database.model[page - 1]);
      }
      get_count = pages->GetStoreUsage().store_request_count;
    });
    SleepFor(3s);
    return get_count;
  }

  void MakeLocal(StoredDatabase& database) {
    for (const PageNumber first_page : {1, 17}) VisitDatabase(database, 32, first_page);
    ASSERT_TRUE(IsLocal(database));
  }

  bool IsLocal(const StoredDatabase& database) {
    return std::ranges::any_of(GetCache().ListDatabases(), [&](const CacheSummary& summary) {
      return summary.database_id == database.id && summary.is_local;
    });
  }

  const std::shared_ptr<SimulatedCacheDirectory> disk = std::make_shared<SimulatedCacheDirectory>();
  StorageOptions options = MakeSmallOptions();

 private:
  Simulation& simulation_;
  SimulatedProcess* process_ = nullptr;
  Runtime* runtime_ = nullptr;
  std::deque<std::unique_ptr<StorageEngine>> engines_;
  std::unique_ptr<StorageEngine>* engine_ = nullptr;
};

void RunWithNode(uint64_t cache_bytes, const std::function<void(CachingNode&)>& test) {
  RunSimulation(1, [&](Simulation& simulation) {
    CachingNode node(simulation, cache_bytes);
    test(node);
  });
}

TEST(DiskCacheTest, KeepsFetchedBlocksThroughAKillAndCopiesNothingAtAFirstVisit) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    EXPECT_EQ(node.VisitDatabase(database, 32), 32);
    EXPECT_LT(node.disk->GetAllocatedBytes(), kDatabaseBytes / 4);
    node.RestartProcess();
    EXPECT_EQ(node.VisitDatabase(database, 32), 0);
    EXPECT_FALSE(node.IsLocal(database));
  });
}

TEST(DiskCacheTest, CopiesAReturningDatabaseWhichThenNeedsNoRequest) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    node.MakeLocal(database);
    // The copies have replaced the fetched blocks.
    EXPECT_LT(node.disk->GetAllocatedBytes(), kDatabaseBytes);
    node.RestartProcess();
    database.store.get_count = 0;
    node.VisitDatabase(database, 1);
    EXPECT_EQ(database.store.get_count, 0);
  });
}

TEST(CopyPolicyTest, OnlyALargeDatabaseInAnotherRegionPaysForItsTransfer) {
  const auto compute_price = [](size_t layer_count, bool is_store_remote) {
    StoredSnapshot snapshot;
    snapshot.layers.resize(layer_count, {.size_bytes = 64 * kMiB});
    return ComputeChunkPrice(snapshot, is_store_remote);
  };
  EXPECT_EQ(compute_price(300, false), 1);
  EXPECT_EQ(compute_price(0, true), 1);
  EXPECT_EQ(compute_price(2, true), 1);
  EXPECT_EQ(compute_price(4, true), 64);
  EXPECT_EQ(compute_price(300, true), 127);
}

TEST(DiskCacheTest, ReadsAHitInTheCallersFiberEvenAfterItsDeadline) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    node.MakeLocal(database);
    node.RunInProcess([&] {
      ReadContext context{TimePoint()};
      EXPECT_OK(node.OpenPages(database, database.id)->GetVisibleSnapshot()->ReadPage(9, context));
      EXPECT_EQ(context.request_count, 0);
      EXPECT_GT(context.disk_wait_time, 0s);
    });
  });
}

TEST(DiskCacheTest, ReadsTheIndexesOfLargeLayersTogether) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    const auto remove_inline_indexes = [&] {
      StoredSnapshot base = *database.pages->GetBase();
      for (LayerInfo& layer : base.layers) layer.inline_index.clear();
      database.pages->InstallBase(base);
    };
    // It reads one block of each layer, and the header.
    const auto count_index_reads = [&] {
      const uint64_t initial_count = node.disk->read_count;
      EXPECT_EQ(node.VisitDatabase(database, 64), 0);
      return node.disk->read_count - initial_count - 17;
    };
    remove_inline_indexes();
    node.MakeLocal(database);
    EXPECT_EQ(count_index_reads(), 2);

    // A small layer leaves the bundle current, and a large one replaces it.
    database.CommitPages({500});
    database.FlushTail();
    node.VisitDatabase(database, 1);
    EXPECT_EQ(count_index_reads(), 2);
    database.LoadPages(1, kPageCount);
    remove_inline_indexes();
    node.MakeLocal(database);
    EXPECT_EQ(count_index_reads(), 2);

    // The bundle was written last.
    SimulatedCacheDirectory::Image image = node.disk->CopyImage();
    image[database.name].rbegin()->second[0] ^= 1;
    node.disk->RestoreImage(image);
    EXPECT_GE(count_index_reads(), 16);
    EXPECT_EQ(count_index_reads(), 2);
  });
}

TEST(DiskCacheTest, KeepsWakePacksUntilAnotherNodeChangesTheDatabase) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    database.pages =
        database.engine->OpenPageStore(database.store, database.id, *database.pages->GetBase(),
                                       database.engine->CreateWakePacks(database.name));
    ASSERT_OK(database.ReadPage(1));
    ASSERT_OK(database.pages->UpdateWakePacks(database.context));
    const auto count_gets = [&] {
      database.store.get_count = 0;
      EXPECT_EQ(node.VisitDatabase(database, kPageCount), 0);
      return database.store.get_count.load();
    };
    EXPECT_EQ(count_gets(), 2);
    EXPECT_EQ(count_gets(), 0);
    database.CommitPages({500});
    database.FlushTail();
    EXPECT_EQ(count_gets(), 2);
  });
}

TEST(DiskCacheTest, ATreePackGetsTheIndexesThatWereReadFromTheDisk) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    StoredSnapshot base = *database.pages->GetBase();
    for (LayerInfo& layer : base.layers) layer.inline_index.clear();
    database.pages->InstallBase(base);
    EXPECT_EQ(node.VisitDatabase(database, 32), 32 + base.layers.size());
    node.RunInProcess([&] {
      const auto pages = node.OpenPages(database, database.id);
      ReadContext context{kNoDeadline};
      ASSERT_OK(pages->UpdateWakePacks(context));
      const auto packs = database.engine->CreateWakePacks(database.name);
      packs->StartFetches(database.store);
      packs->WaitForTreePack(kNoDeadline);
      for (const LayerInfo& layer : base.layers) {
        EXPECT_EQ(packs->FindIndex(ComputeLayerFingerprint(layer.id)).bytes.size(),
                  layer.index_size_bytes);
      }
    });
  });
}

// As when the cached manifest of a reused name is outdated. No purge would find that pack.
TEST(DiskCacheTest, KeepsNoWakePackOfAnotherDatabase) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    StoredDatabase other;
    other.pages = other.engine->OpenPageStore(other.store, other.id, *other.pages->GetBase(),
                                              other.engine->CreateWakePacks(other.name));
    ASSERT_OK(other.ReadPage(1));
    ASSERT_OK(other.pages->UpdateWakePacks(other.context));
    ASSERT_OK_AND_ASSIGN(
        const StoredObject pack,
        other.store.GetObject(MakePackKey(kWorkingSetPack, other.name), {}, {kNoDeadline}));
    ASSERT_OK(database.store.PutObject(MakePackKey(kWorkingSetPack, database.name),
                                       ShareBytes(pack.bytes), {}, {kNoDeadline}));
    node.VisitDatabase(database, 32);
    node.RunInProcess([&] {
      const auto cached = node.GetCache().FindDatabase(database.id);
      ASSERT_TRUE(cached->ListStoredLayers());
      EXPECT_FALSE(cached->ContainsPack(kWorkingSetPack));
    });
  });
}

TEST(DiskCacheTest, KeepsWrittenLayersAndDiscardsCompactedOnes) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    node.MakeLocal(database);
    node.RunInProcess([&] {
      database.pages = node.OpenPages(database, database.id);
      database.store.get_count = 0;
      for (int round = 0; round < 40; ++round) {
        database.LoadPages(1 + round % 8 * 128, 100 + round % 8 * 128);
        SleepFor(500ms);
        database.CompactFully();
      }
    });
    SleepFor(2s);
    EXPECT_EQ(database.store.get_count, 0);
    EXPECT_GT(node.disk->written_bytes, 3 * kDatabaseBytes);
    EXPECT_LT(node.disk->GetAllocatedBytes(), 2 * kDatabaseBytes);
    node.RestartProcess();
    EXPECT_EQ(node.VisitDatabase(database, 1), 0);
  });
}

TEST(DiskCacheTest, CopiesTheLayersThatAnotherNodeAddedToALocalDatabase) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    node.MakeLocal(database);
    database.CommitPages({700});
    database.FlushTail();
    EXPECT_EQ(node.VisitDatabase(database, kPageCount), 0);
    EXPECT_EQ(node.VisitDatabase(database, 1), 0);
  });
}

TEST(DiskCacheTest, ADeployNeitherEvictsNorCopies) {
  RunWithNode(3 * kDatabaseBytes, [](CachingNode& node) {
    StoredDatabase database;
    node.MakeLocal(database);
    database.store.get_count = 0;
    TaskGroup wakes;
    for (int index = 0; index < 200; ++index, SleepFor(20ms))
      wakes.SpawnTask(
          [&] { EXPECT_EQ(node.VisitDatabase(database, 32, 1, GenerateUniqueId()), 32); });
    wakes.JoinAll();
    // Each has looked for two packs. A fork has no benefit from its source's file.
    EXPECT_EQ(database.store.get_count, 200 * (32 + 2));
    EXPECT_TRUE(node.IsLocal(database));
    EXPECT_LE(node.disk->GetAllocatedBytes(), 3 * kDatabaseBytes);
  });
}

TEST(DiskCacheTest, ADatabaseDisplacesOnlyOneWithFewerReadsPerByte) {
  RunWithNode(2 * kDatabaseBytes, [](CachingNode& node) {
    StoredDatabase busy;
    StoredDatabase idle;
    StoredDatabase rising;
    node.MakeLocal(busy);
    node.MakeLocal(idle);
    for (int visit = 0; visit < 10; ++visit) node.VisitDatabase(busy, 4);
    node.VisitDatabase(rising, 512);
    node.VisitDatabase(rising, 512, 100);
    EXPECT_TRUE(node.IsLocal(idle));
    for (PageNumber page = 1; page < 32; page += 4) node.VisitDatabase(rising, 32, page);
    EXPECT_TRUE(node.IsLocal(rising));
    EXPECT_TRUE(node.IsLocal(busy));
    EXPECT_FALSE(node.IsLocal(idle));
    EXPECT_LE(node.disk->GetAllocatedBytes(), 2 * kDatabaseBytes);
  });
}

TEST(DiskCacheTest, BoundsItsWriteRate) {
  RunWithNode(kGiB, [](CachingNode& node) {
    node.options.cache_write_bytes_per_second = 100 * kKiB;
    node.RestartProcess();
    StoredDatabase database;
    const TimePoint start_time = GetTime();
    for (int visit = 0; !node.IsLocal(database); ++visit) {
      ASSERT_LT(visit, 20);
      node.VisitDatabase(database, 32, 1 + 4 * visit);
      EXPECT_LE(node.disk->written_bytes, (ToSeconds(GetTime() - start_time) + 2) * 100 * kKiB);
    }
  });
}

TEST(DiskCacheTest, BusyWorkersKeepNoFirstVisitAndCopySlowly) {
  for (const double utilization : {0.4, 0.6}) {
    RunWithNode(kGiB, [&](CachingNode& node) {
      const bool is_busy = utilization > 0.5;
      StoredDatabase database;
      database.store.latency = 1ms;
      node.GetProcess().SetCpuUtilization(utilization);
      SleepFor(3s);
      node.VisitDatabase(database, 32);
      EXPECT_EQ(node.disk->GetAllocatedBytes() == 0, is_busy);

      node.RunInProcess(
          [&] { node.OpenPages(database, database.id, DatabaseCachePolicy::kAlways); });
      const uint64_t initial_bytes = node.disk->written_bytes;
      while (node.disk->written_bytes < initial_bytes + 32 * kKiB) SleepFor(1ms);
      SleepFor(100ms);
      // A busy worker copies 4 MiB a second.
      EXPECT_EQ(node.disk->GetAllocatedBytes() < 600 * kKiB, is_busy);
      SleepFor(1s);
      EXPECT_TRUE(node.IsLocal(database));
    });
  }
}

TEST(DiskCacheTest, PolicyAlwaysFillsWithoutAReadAndNeverRemovesTheFile) {
  RunWithNode(kGiB, [](CachingNode& node) {
    using enum DatabaseCachePolicy;
    StoredDatabase database;
    node.VisitDatabase(database, 1, kPageCount + 1, database.id, kAlways);
    EXPECT_TRUE(node.IsLocal(database));
    const uint64_t allocated_bytes = node.disk->GetAllocatedBytes();
    EXPECT_EQ(node.VisitDatabase(database, 1, 1, GenerateUniqueId(), kAlways), 0);
    EXPECT_EQ(node.VisitDatabase(database, 1, 1, GenerateUniqueId(), kAuto), 0);
    EXPECT_LE(node.disk->GetAllocatedBytes(), allocated_bytes + 2 * kSectorBytes);
    EXPECT_EQ(node.VisitDatabase(database, 32, 1, database.id, kNever), 32);
    EXPECT_LE(node.disk->GetAllocatedBytes(), 2 * kSectorBytes);
  });
}

TEST(DiskCacheTest, APurgeRemovesTheFilesOfItsForksAndAnOpenDatabaseWritesNoMore) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    StoredDatabase other;
    node.VisitDatabase(other, 32);
    node.VisitDatabase(database, 32, 1, GenerateUniqueId());
    node.RunInProcess([&] {
      const auto pages = node.OpenPages(database, database.id);
      ASSERT_OK(pages->GetVisibleSnapshot()->ReadPage(100, database.context));
      ASSERT_OK(node.GetCache().PurgeDatabase(database.id, kNoDeadline));
      ASSERT_OK(pages->GetVisibleSnapshot()->ReadPage(200, database.context));
    });
    SleepFor(3s);
    const SimulatedCacheDirectory::Image image = node.disk->CopyImage();
    ASSERT_EQ(image.size(), 1);
    EXPECT_EQ(image.begin()->first, other.name);
  });
}

TEST(DiskCacheTest, OpeningAFileDuringItsErasureIsNoError) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    StoredDatabase others[2];
    node.MakeLocal(database);
    // They close its file.
    for (StoredDatabase& other : others) node.VisitDatabase(other, 32);
    const double initial_error_count = GetDiskCacheMetrics().errors.Value();
    node.RunInProcess([&] {
      std::ignore = node.GetCache().EraseDatabase(database.id, TimePoint::min());
      SleepFor(node.disk->latency / 2);
      EXPECT_TRUE(node.GetCache().FindDatabase(database.id));
    });
    SleepFor(1s);
    EXPECT_EQ(GetDiskCacheMetrics().errors.Value(), initial_error_count);
    EXPECT_FALSE(node.IsLocal(database));
  });
}

TEST(DiskCacheTest, AStalledDiskDelaysOneReadAndFailsAPurge) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    node.MakeLocal(database);
    node.disk->SetStalled(true);
    const TimePoint start_time = GetTime();
    EXPECT_EQ(node.VisitDatabase(database, 32), 32);
    EXPECT_LT(GetTime() - start_time, 3s + 32 * database.store.latency + 150ms);
    node.disk->SetStalled(false);
    EXPECT_EQ(node.VisitDatabase(database, 1), 0);
    node.disk->SetStalled(true);
    node.RunInProcess(
        [&] { EXPECT_FALSE(node.GetCache().PurgeDatabase(database.id, GetTime() + 1s)); });
    node.disk->SetStalled(false);
    SleepFor(1s);
    EXPECT_EQ(node.disk->GetAllocatedBytes(), 0);
  });
}

TEST(DiskCacheTest, AnOldForeignDamagedEmptyOrBrokenDiskCostsOnlyTime) {
  using Disk = SimulatedCacheDirectory;
  for (const bool restarts : {false, true}) {
    RunWithNode(kGiB, [&](CachingNode& node) {
      StoredDatabase database;
      StoredDatabase other;
      node.MakeLocal(database);
      node.MakeLocal(other);
      const Disk::Image old_image = node.disk->CopyImage();
      Disk::Image foreign_image = old_image;
      std::swap(foreign_image[database.name], foreign_image[other.name]);
      database.LoadPages(1, kPageCount);
      node.MakeLocal(database);
      const std::function<void(Disk&)> faults[] = {
          [&](Disk& disk) { disk.RestoreImage(old_image); },
          [&](Disk& disk) { disk.RestoreImage(foreign_image); },
          [&](Disk& disk) { disk.DamageSectors(10); },
          [&](Disk& disk) { disk.DamageSectors(1); },
          [&](Disk& disk) { disk.RestoreImage({}); },
          [&](Disk& disk) { disk.is_broken = true; }};
      for (const auto& inject_fault : faults) {
        inject_fault(*node.disk);
        if (restarts && !node.disk->is_broken) node.RestartProcess();
        EXPECT_GT(node.VisitDatabase(database, 1), 0);
        node.disk->is_broken = false;
        SleepFor(15s);
        node.VisitDatabase(database, 1);
        EXPECT_EQ(node.VisitDatabase(database, 1), 0);
      }
    });
  }
}

TEST(DiskCacheTest, ShrinksWhenOtherFilesFillItsDisk) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    node.MakeLocal(database);
    node.disk->capacity_bytes = kDatabaseBytes;
    SleepFor(1s);
    EXPECT_EQ(node.disk->GetAllocatedBytes(), 0);
    node.VisitDatabase(database, 1);
    EXPECT_LE(node.disk->GetAllocatedBytes(), kDatabaseBytes / 2);
  });
}

TEST(DiskCacheTest, AStartDiscardsWhatAKilledProcessWroteAfterItsLastHeader) {
  RunWithNode(kGiB, [](CachingNode& node) {
    StoredDatabase database;
    node.MakeLocal(database);
    const uint64_t allocated_bytes = node.disk->GetAllocatedBytes();
    const std::string bytes(8 * kMiB, 'x');
    ASSERT_OK(node.disk->OpenFile(database.name, CacheDirectory::OpenMode::kExisting, kNoDeadline)
                  .value()
                  ->WriteParts(16 * kMiB, std::array{std::string_view(bytes)}));
    node.RestartProcess();
    EXPECT_EQ(node.VisitDatabase(database, 1), 0);
    EXPECT_EQ(node.disk->GetAllocatedBytes(), allocated_bytes);
  });
}

}  // namespace
}  // namespace wakedb
