#include "runtime/disk.h"
#include "runtime/simulation/simulation.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

ResourceCharge GrowUntilRefused(std::string_view database_name) {
  ResourceCharge charge(Resource::kStreams);
  while (charge.GrowTo(charge.GetAmount() + 1, database_name)) {
  }
  return charge;
}

TEST(ResourceLedger, RefusesTheLargestHolderFirstAndKeepsAReserve) {
  RunSimulation(1, [](Simulation&) {
    ResourceLedger& ledger = *GetRuntime().GetLedger();
    ledger.SetCapacity(Resource::kStreams, 1000);
    std::vector<ResourceCharge> charges;
    charges.reserve(200);
    for (int index = 0; index < 200; ++index)
      charges.push_back(GrowUntilRefused(std::to_string(index)));
    EXPECT_EQ(charges[0].GetAmount(), 450);
    EXPECT_EQ(charges[1].GetAmount(), 225);
    EXPECT_EQ(charges[100].GetAmount(), 1);
    EXPECT_EQ(ledger.GetTotal(Resource::kStreams), 1000);
    const auto holders = ledger.ListLargeHolders(Resource::kStreams, 200);
    ASSERT_EQ(holders.size(), 2);
    EXPECT_EQ(holders[0].database_name, "0");
    charges.clear();
    EXPECT_EQ(ledger.GetTotal(Resource::kStreams), 0);
    EXPECT_TRUE(ledger.ListLargeHolders(Resource::kStreams, 0).empty());
  });
}

TEST(ResourceLedger, TemporaryFilesOfOneDatabaseLeaveSpaceForOthers) {
  RunSimulation(1, [](Simulation&) {
    GetRuntime().GetLedger()->SetCapacity(Resource::kTemporaryDisk, 10 * kMiB);
    std::vector<std::unique_ptr<TemporaryFile>> files;
    const auto write_file = [&](std::string_view database_name) {
      const WorkScope scope({WorkClass::kRead, MakeTenantId(database_name)});
      files.push_back(GetRuntime().GetDisk().CreateChargedFile().value());
      return files.back()->WriteAt(kMiB - 1, "x");
    };
    for (int index = 0; index < 7; ++index) ASSERT_OK(write_file("large"));
    EXPECT_ERROR(write_file("large"), ErrorCode::kOverloaded, "bytes of temporary files");
    EXPECT_OK(write_file("small"));
    files.clear();
    EXPECT_OK(write_file("large"));
  });
}

}  // namespace
}  // namespace wakedb
