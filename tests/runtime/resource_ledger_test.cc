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
      return files.back()->WriteAt(0, std::string(kMiB, 'x'));
    };
    for (int index = 0; index < 7; ++index) ASSERT_OK(write_file("large"));
    EXPECT_ERROR(write_file("large"), ErrorCode::kOverloaded, "bytes of temporary files");
    EXPECT_OK(write_file("small"));
    files.clear();
    EXPECT_OK(write_file("large"));
  });
}

TEST(ResourceLedger, SparseFileIsChargedOnceForEachWrittenBlock) {
  RunSimulation(1, [](Simulation&) {
    ResourceLedger& ledger = *GetRuntime().GetLedger();
    ledger.SetCapacity(Resource::kTemporaryDisk, kMiB);
    const auto file = GetRuntime().GetDisk().CreateChargedFile().value();
    for (int index = 0; index < 2; ++index) ASSERT_OK(file->WriteAt(2 * kMiB - 1, "xy"));
    EXPECT_EQ(ledger.GetTotal(Resource::kTemporaryDisk), 8 * kKiB);
    EXPECT_ERROR(file->WriteAt(0, std::string(kMiB, 'x')), ErrorCode::kOverloaded, "temporary");
    ASSERT_OK(file->WriteAt(0, "x"));
    EXPECT_EQ(ledger.GetTotal(Resource::kTemporaryDisk), 12 * kKiB);
  });
}

TEST(ResourceLedger, ResidentPartOfReservationStaysCharged) {
  RunSimulation(1, [](Simulation&) {
    const MemoryBudget& budget = GetRuntime().GetMemoryBudget();
    MemoryReservation reservation(/*exempt_bytes=*/0);
    ASSERT_OK(reservation.GrowTo(4 * kMiB));
    reservation.MarkResident(kMiB);
    EXPECT_EQ(budget.GetReservedBytes(), 3 * kMiB);
    EXPECT_EQ(GetRuntime().GetLedger()->GetTotal(Resource::kMemory), 4 * kMiB);
    reservation.ReleaseAll();
    EXPECT_EQ(budget.GetReservedBytes(), 0);
    EXPECT_EQ(GetRuntime().GetLedger()->GetTotal(Resource::kMemory), 0);
  });
}

}  // namespace
}  // namespace wakedb
