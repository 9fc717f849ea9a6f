#include "runtime/simulation/simulation.h"
#include "storage/spill_file.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

SIMULATED_TEST(WriteSetTest, TruncatedPagesReadAsZerosAfterRegrowth) {
  ModeledPageStore database;
  database.LoadPages(1, 10);
  const auto write_set = database.pages->CreateWriteSet();
  write_set->TruncatePages(0);
  database.model.clear();
  ASSERT_OK_AND_ASSIGN(const PageCommit commit,
                       database.pages->EncodeCommit(*write_set, kWriterEpoch, database.context));
  EXPECT_EQ(commit.record->commit.database_checksum, 0);
  ASSERT_OK(database.pages->AppendCommit(commit));
  database.CommitPages({8});
  database.FlushTail();
  EXPECT_EQ(GetValueOrAbort(ExportToString(database.store, *database.pages->GetBase())),
            std::string(7 * kPageSize, '\0') + database.model.back());
}

SIMULATED_TEST(WriteSetTest, FullRewriteReadsNothingAndDropsEveryOldLayer) {
  ModeledPageStore database;
  database.LoadPages(1, 200);
  database.LoadPages(1, 200);
  EXPECT_EQ(database.store.get_count, 0);
  EXPECT_THAT(
      database.pages->GetBase()->layers,
      testing::AllOf(testing::SizeIs(4), testing::Each(testing::Field(&LayerInfo::lsn, 2))));
}

SIMULATED_TEST(WriteSetTest, RejectsAnImageOfAnotherPageSize) {
  ModeledPageStore database;
  EXPECT_ERROR(database.pages->CreateWriteSet()->WritePage(1, std::string(4096, 'x')),
               ErrorCode::kInvalidArgument, "page size 512");
}

SIMULATED_TEST(WriteSetTest, RejectsABulkCommitOverATail) {
  ModeledPageStore database;
  database.CommitPages({1});
  EXPECT_ERROR(database.pages->UploadBulkCommit(*database.pages->CreateWriteSet(), kWriterEpoch,
                                                database.context),
               ErrorCode::kInternal, "empty tail");
}

// C2.
SIMULATED_TEST(WriteSetTest, FlushExcludesUnconfirmedCommits) {
  ModeledPageStore database;
  database.CommitPages({1, 2});
  const PageImages confirmed = database.model;
  database.AppendPages({2, 3});
  database.FlushTail();
  EXPECT_GT(database.pages->GetTailBytes(), 0);
  EXPECT_THAT(database.pages->GetRecordsAfter(1, kMiB), testing::Optional(testing::IsEmpty()));
  database.ReopenWithoutCache();
  EXPECT_TRUE(HasPages(*database.pages->GetVisibleSnapshot(), confirmed));
}

TEST(WriteSetTest, FullDiskFailsTheWriteThatSpills) {
  RunSimulation(1, [](Simulation& simulation) {
    Future<Status> result;
    const auto write_until_error = [&] {
      ModeledPageStore database;
      const auto write_set = database.pages->CreateWriteSet();
      Status status;
      for (PageNumber i = 1; status && i < 100; ++i) {
        status = write_set->WritePage(i, GenerateRandomBytes(kPageSize));
      }
      result.SetValue(status);
    };
    simulation.StartProcess("node", write_until_error).SetDiskFull(true);
    EXPECT_ERROR(*result.WaitForValue(), ErrorCode::kUnavailable);
  });
}

SIMULATED_TEST(WriteSetTest, DetectsDamageInTheSpillFile) {
  ASSERT_OK_AND_ASSIGN(auto file, GetRuntime().GetDisk().CreateTemporaryFile());
  TemporaryFile& raw_file = *file;
  SpillFile spill_file(std::move(file), kPageSize);
  const PageBatch batch{{3}, {GetZeroPage()}};
  ASSERT_OK(spill_file.WritePages(batch));
  ASSERT_OK(spill_file.ReadPages(batch.page_numbers));
  ASSERT_OK(raw_file.WriteAt(2 * kPageSize + 9, "x"));
  EXPECT_ERROR(spill_file.ReadPages(batch.page_numbers), ErrorCode::kUnavailable, "page 3");
}

}  // namespace
}  // namespace wakedb
