#include "log/stream_follower.h"

#include <rapidcheck.h>

#include "tests/log/log_harness.h"

namespace wakedb {
namespace {

Lsn FollowDatabase(StreamFollower& follower, const LoggedDatabase& database,
                   TimePoint min_sweep_time = GetTime()) {
  const auto followed = follower.ReadRecords(database.id, kEpoch, 0, database.snapshot_lsn,
                                             min_sweep_time, MakeDeadline());
  EXPECT_GE(followed.value().complete_as_of, min_sweep_time);
  return VerifyRecords(followed->records, database.id, database.snapshot_lsn);
}

TEST(StreamFollowerTest, F4ReadsPastAnEmptySlotAndReturnsToIt) {
  RunLogTest(
      [](LogHarness& log) {
        StreamFollower follower(*log.store, log.writer->GetId());
        LoggedDatabase& delayed = log.AddDatabase();
        LoggedDatabase& other = log.AddDatabase();
        const auto unblocked = log.BlockWriterSlot(13);
        delayed.AppendSlots(16);
        other.AppendSlots(1);
        const TimePoint start_time = GetTime();
        EXPECT_EQ(FollowDatabase(follower, delayed), 13);
        const uint64_t get_count = log.store->GetStatistics().get_count;
        EXPECT_EQ(FollowDatabase(follower, other, start_time), 1);
        EXPECT_EQ(log.store->GetStatistics().get_count, get_count);
        unblocked->SetValue(true);
        SleepFor(10ms);
        EXPECT_EQ(FollowDatabase(follower, delayed), 16);
      },
      {.window = 4, .max_repeated_bytes = 0});
}

TEST(StreamFollowerTest, F4ReadsToTheEndOfTheWindowFromAnyEmptySlot) {
  constexpr uint32_t kWindow = 4;
  for (SlotNumber empty_slot = 0; empty_slot < 16; ++empty_slot) {
    const auto follow_stream = [&](LogHarness& log) {
      StreamFollower follower(*log.store, log.writer->GetId());
      LoggedDatabase& delayed = log.AddDatabase();
      LoggedDatabase& other = log.AddDatabase();
      log.BlockWriterSlot(empty_slot);
      delayed.AppendSlots(empty_slot + kWindow - 1);
      other.AppendSlots(1);
      EXPECT_EQ(FollowDatabase(follower, other), 1) << "empty_slot=" << empty_slot;
    };
    RunLogTest(follow_stream, {.window = kWindow});
  }
}

TEST(StreamFollowerTest, F4RestartsWhenTheTrimMarkPassesTheFirstEmptySlot) {
  RunLogTest([](LogHarness& log) {
    StreamFollower follower(*log.store, log.writer->GetId());
    LoggedDatabase& followed = log.AddDatabase();
    LoggedDatabase& other = log.AddDatabase();
    EXPECT_EQ(FollowDatabase(follower, followed), 0);
    other.AppendSlots(10);
    other.FlushRecords();
    followed.AppendSlots(1);
    SleepFor(30s);
    EXPECT_EQ(FollowDatabase(follower, followed), 1);
  });
}

TEST(StreamFollowerTest, LostSlotFailsOnlyItsDatabase) {
  RunLogTest([](LogHarness& log) {
    StreamFollower follower(*log.store, log.writer->GetId());
    LoggedDatabase& affected = log.AddDatabase();
    LoggedDatabase& other = log.AddDatabase();
    affected.AppendSlots(1);
    other.AppendSlots(20);
    log.DeleteSlots({0});
    EXPECT_EQ(FollowDatabase(follower, other), 20);
    EXPECT_ERROR(follower.ReadRecords(affected.id, kEpoch, 0, 0, GetTime(), MakeDeadline()),
                 ErrorCode::kCorrupt, log.GetKey(0));
  });
}

// A replica accepts a sweep once the next one closes the gap before its records.
// A repeated record (A6) must therefore not outlive a later record that a sweep has seen.
TEST(StreamFollowerTest, F4IndexDropsOnlyAPrefixOfTheRecordsThatItHasHeld) {
  constexpr DatabaseId kDatabaseId = {1, 1};
  constexpr StreamId kStreamId = {2, 2};
  constexpr uint64_t kSlotCount = 8;
  EXPECT_TRUE(rc::check([&](const std::array<uint8_t, kSlotCount>& repeated_counts,
                            const std::vector<uint8_t>& steps) {
    // The record with LSN n + 1 is assigned to slot n.
    std::deque<EncodedRuns> runs;
    std::vector<const EncodedRuns*> parts;
    std::vector<SlotContent> slots;
    for (SlotNumber slot = 0; slot < kSlotCount; ++slot) {
      parts.erase(parts.begin(), parts.end() - repeated_counts[slot] % (parts.size() + 1));
      parts.push_back(
          &runs.emplace_back(EncodeRuns({{MakeRecord(kDatabaseId, slot.GetValue() + 1)}})));
      slots.push_back(DecodeSlot(AssembleSegment({kStreamId, slot}, parts), kStreamId, slot));
    }
    SlotIndex index(kStreamId);
    SlotNumber trim_mark = 0;
    std::set<Lsn> seen_lsns;
    const auto holds_record = [&](Lsn lsn) {
      return !index.FindChunks(kDatabaseId, kEpoch, trim_mark, lsn - 1).value().chunks.empty();
    };
    for (const uint8_t step : steps) {
      if (const SlotNumber slot = step % (kSlotCount + 2); slot >= kSlotCount) {
        index.DropSlotsBelow(++trim_mark);
      } else if (slot >= trim_mark) {
        index.AddSlot(slot, slots[slot]);
        for (const RecordRange& range : slots[slot].header.directory)
          seen_lsns.insert(range.last_lsn);
      }
      RC_ASSERT(std::ranges::is_sorted(seen_lsns, {}, holds_record));
    }
  }));
}

}  // namespace
}  // namespace wakedb
