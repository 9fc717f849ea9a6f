#include "store/region_registry.h"

#include "runtime/simulation/simulation.h"
#include "runtime/sync.h"
#include "store/memory_store.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

StoreContext MakeContext() { return {GetTime() + 10s}; }

TEST(RegionRegistryTest, AcceptsOnlyTheRecordedBucketOfARegion) {
  RunSimulation(1, [](Simulation&) {
    const auto us = CreateMemoryStore();
    const auto eu = CreateMemoryStore();
    RegionRegistry without_entry({us}, "us");
    EXPECT_OK(without_entry.VerifyRegion("eu", MakeContext()));
    EXPECT_OK(RegionRegistry({us, {{"eu", eu}}}, "eu").RegisterRegion("eu", MakeContext()));

    EXPECT_OK(RegionRegistry({us, {{"eu", eu}}}, "us").VerifyRegion("eu", MakeContext()));
    EXPECT_ERROR(without_entry.VerifyRegion("eu", MakeContext()), ErrorCode::kInvalidArgument,
                 "maps region eu to the bucket of store");
    RegionRegistry misspelled({us, {{"eu", CreateMemoryStore()}}}, "eu");
    EXPECT_ERROR(misspelled.RegisterRegion("eu", MakeContext()), ErrorCode::kInvalidArgument,
                 "maps region eu to the bucket of region_store.eu");
  });
}

TEST(RegionRegistryTest, RefusesABucketOfAnotherCluster) {
  RunSimulation(1, [](Simulation&) {
    const auto eu = CreateMemoryStore();
    RegionRegistry first({CreateMemoryStore(), {{"eu", eu}}}, "eu");
    EXPECT_OK(first.RegisterRegion("eu", MakeContext()));
    RegionRegistry second({CreateMemoryStore(), {{"eu", eu}}}, "eu");
    EXPECT_ERROR(second.RegisterRegion("eu", MakeContext()), ErrorCode::kInvalidArgument,
                 "another default bucket");
    EXPECT_ERROR(RegionRegistry({eu}, "eu").RegisterRegion("eu", MakeContext()),
                 ErrorCode::kInvalidArgument, "another default bucket");
  });
}

TEST(RegionRegistryTest, OneOfTwoConcurrentMappingsIsRecorded) {
  RunSimulation(1, [](Simulation&) {
    const auto us = CreateMemoryStore();
    int success_count = 0;
    EXPECT_OK(RunConcurrently(2, 2, [&](size_t) {
      RegionRegistry registry({us, {{"eu", CreateMemoryStore()}}}, "eu");
      if (registry.RegisterRegion("eu", MakeContext())) ++success_count;
      return Status();
    }));
    EXPECT_EQ(success_count, 1);
  });
}

TEST(RegionRegistryTest, DamagedObjectsBlockNoRegion) {
  for (const char* key : {"cluster/identity/bucket", "cluster/identity/regions/us"}) {
    RunSimulation(1, [&](Simulation&) {
      const auto us = CreateMemoryStore();
      EXPECT_OK(RegionRegistry({us}, "us").RegisterRegion("us", MakeContext()));
      EXPECT_OK(us->GetObject(key, std::nullopt, MakeContext()));
      EXPECT_OK(us->PutObject(key, ShareBytes("damaged"), {}, MakeContext()));
      EXPECT_OK(RegionRegistry({us}, "us").RegisterRegion("us", MakeContext()));
    });
  }
}

}  // namespace
}  // namespace wakedb
