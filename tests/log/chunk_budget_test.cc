#include "log/stream_follower.h"
#include "tests/log/log_harness.h"

namespace wakedb {
namespace {

std::vector<RecordRef> AppendRandomRecords(LoggedDatabase& database, size_t count, size_t size) {
  std::vector<RecordRef> records;
  while (records.size() < count) {
    LogRecord record = *MakeRecord(database.id, ++database.appended_lsn);
    while (record.payload.size() < size) AppendFixed<uint64_t>(record.payload, GenerateRandom());
    records.push_back(std::make_shared<const LogRecord>(std::move(record)));
    EXPECT_OK(database.appender->AppendRecord(records.back()));
    SleepFor(20ms);
  }
  return records;
}

bool AreRecordsEqual(const std::vector<RecordRef>& left, const std::vector<RecordRef>& right) {
  return std::ranges::equal(left, right, {}, &RecordRef::operator*, &RecordRef::operator*);
}

TEST(ChunkBudgetTest, TakeoverRecoversEveryRecordWithAnyBudget) {
  for (const size_t capacity : {size_t{0}, 300 * kKiB, 64 * kMiB}) {
    for (const size_t record_size : {4 * kKiB, 100 * kKiB, 1200 * kKiB}) {
      RunLogTest([&](LogHarness& log) {
        LoggedDatabase& small = log.AddDatabase();
        LoggedDatabase& large = log.AddDatabase();
        small.AppendSlots(3);
        const std::vector<RecordRef> expected = AppendRandomRecords(large, 20, record_size);
        small.AppendSlots(20);
        const auto sealed =
            SealStreamWithoutLeaseWait(*log.store, log.writer->GetId(), MakeDeadline(),
                                       {.budget = std::make_shared<ChunkBudget>(capacity)});
        EXPECT_LT(log.store->GetStatistics().get_bytes, 5 * kMiB);
        EXPECT_EQ(small.RecoverLsn(*sealed.value().stream), 23);
        EXPECT_TRUE(AreRecordsEqual(large.CollectRecords(*sealed->stream).value(), expected));
      });
    }
  }
}

TEST(ChunkBudgetTest, HeaderLongerThanThePrefixIsNotDamage) {
  RunLogTest([](LogHarness& log) {
    for (int index = 0; index < 3000; ++index) EXPECT_OK(log.AddDatabase().AppendRecord());
    SleepFor(100ms);
    ASSERT_GT(log.objects.ReadSlot(0, {MakeDeadline()}).value().body_offset, 64 * kKiB);
    const auto stream = log.TakeOverStream();
    for (const LoggedDatabase& database : log.databases) EXPECT_EQ(database.RecoverLsn(*stream), 1);
  });
}

TEST(ChunkBudgetTest, ChunkLostAfterSealingIsCorrupt) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& database = log.AddDatabase();
    AppendRandomRecords(database, 2, 2 * kMiB);
    const auto stream = log.TakeOverStream();
    log.DeleteSlots({1});
    EXPECT_ERROR(database.CollectRecords(*stream), ErrorCode::kCorrupt, log.GetKey(1));
  });
}

TEST(ChunkBudgetTest, FollowerProvesFreshnessOnlyWithTheWholeRun) {
  RunLogTest([](LogHarness& log) {
    StreamFollower follower(*log.store, log.writer->GetId());
    LoggedDatabase& database = log.AddDatabase();
    const std::vector<RecordRef> expected = AppendRandomRecords(database, 12, 2 * kMiB);
    const TimePoint start_time = GetTime();
    const auto read_after = [&](Lsn lsn) {
      return follower.ReadRecords(database.id, kEpoch, 0, lsn, start_time, MakeDeadline()).value();
    };
    FollowedRecords first = read_after(0);
    EXPECT_EQ(first.complete_as_of, TimePoint::min());
    const FollowedRecords second = read_after(first.records.size());
    EXPECT_GE(second.complete_as_of, start_time);
    std::ranges::copy(second.records, std::back_inserter(first.records));
    EXPECT_TRUE(AreRecordsEqual(first.records, expected));

    database.FlushRecords();
    SleepFor(20s);
    ASSERT_EQ(log.ReadSlotKind(0), SlotKind::kEmpty);
    const FollowedRecords trimmed = read_after(10);
    EXPECT_TRUE(trimmed.records.empty());
    EXPECT_EQ(trimmed.complete_as_of, TimePoint::min());
  });
}

}  // namespace
}  // namespace wakedb
