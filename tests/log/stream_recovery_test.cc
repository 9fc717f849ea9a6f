#include <set>

#include "store/delayed_store.h"
#include "tests/log/log_harness.h"

namespace wakedb {
namespace {

TEST(StreamRecoveryTest, T1FarSealStopsAWriterThatOutrunsTheScan) {
  RunLogTest(
      [](LogHarness& log) {
        LoggedDatabase& database = log.AddDatabase();
        SpawnFiber([&] {
          while (database.AppendRecord()) SleepFor(1ms);
        });
        const auto distant_store = CreateDelayedStore(log.store, 1s);
        ASSERT_OK_AND_ASSIGN(const auto stream,
                             SealStream(*distant_store, log.writer->GetId(), GetTime() + 300s));
        EXPECT_TRUE(log.writer->IsStopped());
        EXPECT_GE(database.RecoverLsn(*stream), database.confirmed_lsn);
      },
      {.window = 4, .batch_interval = 2ms});
}

TEST(StreamRecoveryTest, T2SealsTheWholeWindow) {
  RunLogTest([](LogHarness& log) {
    const auto unblocked = log.BlockRequests(
        [](const auto& request) { return request.priority == StorePriority::kCommit; });
    for (int index = 0; index < 6; ++index) log.AddDatabase().AppendSlots(1);
    log.TakeOverStream();
    unblocked->SetValue(true);
    SleepFor(1s);
    for (SlotNumber slot = 0; slot < 6; ++slot) {
      EXPECT_EQ(log.ReadSlotKind(slot), slot < 4 ? SlotKind::kSeal : SlotKind::kEmpty);
      EXPECT_EQ(log.databases[slot].confirmed_lsn, 0);
    }
    EXPECT_EQ(log.store->GetStatistics().list_count, 0);
  });
}

TEST(StreamRecoveryTest, G2ReplacesTheSegmentsBehindTheFirstSealWithSeals) {
  RunLogTest([](LogHarness& log) {
    log.AddDatabase().AppendSlots(1);
    const auto unblocked = log.BlockRequests(
        [&](const InterceptedRequest& request) { return request.key == log.GetKey(1); });
    log.AddDatabase().AppendSlots(2);
    log.store->SetInterceptor(nullptr);
    const auto stream = log.TakeOverStream();
    ASSERT_EQ(log.ReadSlotKind(2), SlotKind::kSegment);
    ASSERT_OK(stream->TrimSegments(*log.store, MakeDeadline()));
    unblocked->SetValue(true);
    SleepFor(1s);
    for (SlotNumber slot = 1; slot < 5; ++slot) EXPECT_EQ(log.ReadSlotKind(slot), SlotKind::kSeal);
    EXPECT_TRUE(log.writer->IsStopped());
    EXPECT_TRUE(log.TakeOverStream()->ListRecordRanges().value().empty());
  });
}

TEST(StreamRecoveryTest, T3RestartsAfterSealingTrimmedSlots) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& database = log.AddDatabase();
    const auto unblocked = log.BlockReaders();
    SpawnFiber([&] {
      database.AppendSlots(400);
      database.FlushRecords();
      SleepFor(30s);
      database.AppendSlots(1);
      unblocked->SetValue(true);
    });
    const auto stream = log.TakeOverStream();
    EXPECT_FALSE(log.writer->HasLease());
    EXPECT_EQ(log.ReadSlotKind(0), SlotKind::kSeal);
    EXPECT_EQ(database.RecoverLsn(*stream), 401);
    EXPECT_TRUE(log.writer->IsStopped());
  });
}

TEST(StreamRecoveryTest, ScanLeavesTheWriterRunningAndCanBeReusedAtAnyAge) {
  for (const size_t trimmed_slot_count : {0, 2, 400}) {
    RunLogTest([&](LogHarness& log) {
      LoggedDatabase& database = log.AddDatabase();
      database.AppendSlots(10);
      ASSERT_OK_AND_ASSIGN(const ScannedStream slots,
                           ScanStream(*log.store, log.writer->GetId(), MakeDeadline()));
      database.AppendSlots(trimmed_slot_count);
      if (trimmed_slot_count > 0) database.FlushRecords();
      SleepFor(30s);
      database.AppendSlots(5);
      EXPECT_FALSE(log.writer->IsStopped());
      ASSERT_OK_AND_ASSIGN(const SealedStream sealed,
                           SealStreamWithoutLeaseWait(*log.store, log.writer->GetId(),
                                                      MakeDeadline(), {.scanned = &slots}));
      EXPECT_EQ(database.RecoverLsn(*sealed.stream), 15 + trimmed_slot_count);
      ASSERT_OK(sealed.WaitForLeaseExpiry(MakeDeadline()));
      EXPECT_FALSE(log.writer->HasLease());
    });
  }
}

TEST(StreamRecoveryTest, SlotsTrimmedDuringTheScanAreNotReportedAsLost) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& database = log.AddDatabase();
    const auto unblocked = log.BlockReaders();
    SpawnFiber([&] {
      database.AppendSlots(10);
      database.appender->ReleaseRecords(8);
      SleepFor(30s);
      unblocked->SetValue(true);
    });
    const auto stream = log.TakeOverStream();
    // With the outdated manifest the run is empty, and the taker's CAS will conflict.
    EXPECT_EQ(database.RecoverLsn(*stream), 0);
    database.snapshot_lsn = 8;
    EXPECT_EQ(database.RecoverLsn(*stream), 10);
  });
}

TEST(StreamRecoveryTest, T4OutlastsALeaseRenewedDuringASlowScan) {
  RunLogTest([](LogHarness& log) {
    const auto unblocked = log.BlockReaders();
    SpawnFiber([&] {
      SleepFor(5s);
      EXPECT_TRUE(log.writer->HasLease());
      log.BlockRequests(
          [](const auto& request) { return request.priority == StorePriority::kCommit; });
      unblocked->SetValue(true);
    });
    log.TakeOverStream();
    EXPECT_FALSE(log.writer->IsStopped());
    EXPECT_FALSE(log.writer->HasLease());
    EXPECT_ERROR(SealStream(*log.store, log.writer->GetId(), GetTime() + 1099ms),
                 ErrorCode::kTimeout);
  });
}

TEST(StreamRecoveryTest, T4OverlapsTheScan) {
  RunLogTest(
      [](LogHarness& log) {
        LoggedDatabase& database = log.AddDatabase();
        database.AppendSlots(1000);
        const uint64_t initial_get_count = log.store->GetStatistics().get_count;
        const auto delay_scan = [&] {
          EXPECT_LT(log.store->GetStatistics().get_count - initial_get_count, 100);
          SleepFor(2s);
          return nullptr;
        };
        ASSERT_OK_AND_ASSIGN(
            const SealedStream sealed,
            SealStreamWithoutLeaseWait(*log.store, log.writer->GetId(), MakeDeadline(),
                                       {.handle_sealed = delay_scan}));
        EXPECT_LT(sealed.lease_expiry_time, GetTime());
        EXPECT_FALSE(log.writer->HasLease());
        EXPECT_EQ(database.RecoverLsn(*sealed.stream), 1000);
      },
      {});
}

TEST(StreamRecoveryTest, ScanThatIsAdoptedAfterTheSealsHidesNoLaterSegment) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& database = log.AddDatabase();
    database.AppendSlots(10);
    const ScannedStream scanned =
        ScanStream(*log.store, log.writer->GetId(), MakeDeadline()).value();
    log.BlockWriterSlot(15);
    database.AppendSlots(8);
    ASSERT_OK_AND_ASSIGN(const SealedStream sealed,
                         SealStreamWithoutLeaseWait(*log.store, log.writer->GetId(), MakeDeadline(),
                                                    {.handle_sealed = [&] { return &scanned; }}));
    EXPECT_EQ(database.RecoverLsn(*sealed.stream), 18);
  });
}

TEST(StreamRecoveryTest, T5CollectsPastSealsButNotPastAGapInLsns) {
  RunLogTest(
      [](LogHarness& log) {
        LoggedDatabase& interrupted = log.AddDatabase();
        LoggedDatabase& other = log.AddDatabase();
        log.BlockWriterSlot(1);
        interrupted.AppendSlots(3);
        other.AppendSlots(2);
        const auto stream = log.TakeOverStream();
        EXPECT_EQ(interrupted.RecoverLsn(*stream), 1);
        EXPECT_EQ(other.RecoverLsn(*stream), 2);
        EXPECT_TRUE(stream->CollectCommittedRecords(other.id, kEpoch + 1, 0, 0, MakeDeadline())
                        .value()
                        .empty());
      },
      {.window = 4, .max_repeated_bytes = 0});
}

TEST(StreamRecoveryTest, T3SkipsRepeatedSlotsAndStillReportsLostRecords) {
  for (const bool loses_slots : {false, true}) {
    RunLogTest(
        [&](LogHarness& log) {
          LoggedDatabase& damaged = log.AddDatabase();
          LoggedDatabase& other = log.AddDatabase();
          // Each slot repeats two others.
          log.store->SetInterceptor(
              [](const auto&, auto& behavior) { behavior.first_byte_delay = 50ms; });
          other.AppendSlots(900);
          damaged.AppendSlots(60);
          other.AppendSlots(40);
          SleepFor(1s);
          if (loses_slots) log.DeleteSlots({920, 921, 922, 923});
          const uint64_t initial_bytes = log.store->GetStatistics().get_bytes;
          const ScannedStream slots =
              ScanStream(*log.store, log.writer->GetId(), MakeDeadline()).value();
          const auto stream = SealStreamWithoutLeaseWait(*log.store, log.writer->GetId(),
                                                         MakeDeadline(), {.scanned = &slots})
                                  .value()
                                  .stream;
          EXPECT_LT(log.store->GetStatistics().get_bytes - initial_bytes,
                    0.4 * log.store->GetStatistics().put_bytes);
          EXPECT_EQ(other.RecoverLsn(*stream), 940);
          // A later takeover, which has no scan to reuse, skips them too.
          const uint64_t first_bytes = log.store->GetStatistics().get_bytes;
          EXPECT_EQ(other.RecoverLsn(*log.TakeOverStream()), 940);
          EXPECT_LT(log.store->GetStatistics().get_bytes - first_bytes,
                    0.4 * log.store->GetStatistics().put_bytes);
          if (loses_slots) {
            EXPECT_ERROR(damaged.CollectRecords(*stream), ErrorCode::kCorrupt, "lost");
          } else {
            EXPECT_EQ(damaged.RecoverLsn(*stream), 60);
          }
        },
        {.max_summarized_segment_bytes = 0});
  }
}

TEST(StreamRecoveryTest, T3ReadsOneSlotPerGroupAndReportsRecordsWithoutAnyCopy) {
  for (const bool loses_summary : {false, true}) {
    RunLogTest(
        [&](LogHarness& log) {
          LoggedDatabase& damaged = log.AddDatabase();
          LoggedDatabase& other = log.AddDatabase();
          std::set<std::string> read_keys;
          log.store->SetInterceptor([&](const InterceptedRequest& request, auto& behavior) {
            behavior.first_byte_delay = 50ms;
            read_keys.insert(request.key);
          });
          other.AppendSlots(900);
          damaged.AppendSlots(60);
          other.AppendSlots(40);
          SleepFor(1s);
          log.DeleteSlots({914, 915, 916, 917});
          if (loses_summary) log.DeleteSlots({927});
          read_keys.clear();
          const auto stream = log.TakeOverStream();
          size_t read_count = 0;
          for (SlotNumber slot = 0; slot < 640; ++slot)
            read_count += read_keys.count(log.GetKey(slot));
          // Skipping only the repeated slots would read a third.
          EXPECT_LE(read_count, 640 / 10);
          EXPECT_EQ(other.RecoverLsn(*stream), 940);
          if (loses_summary) {
            EXPECT_ERROR(damaged.CollectRecords(*stream), ErrorCode::kCorrupt, "lost");
          } else {
            EXPECT_EQ(damaged.RecoverLsn(*stream), 60);
          }
        },
        {});
  }
}

// The record of slot 5 is stored only as a repetition in slot 6, which a copy would omit.
TEST(StreamRecoveryTest, SummarySlotCopiesNoSegmentAboveAnUnconfirmedSlot) {
  RunLogTest(
      [](LogHarness& log) {
        LoggedDatabase& database = log.AddDatabase();
        log.BlockWriterSlot(5);
        database.AppendSlots(20);
        ASSERT_EQ(database.confirmed_lsn, 20);
        EXPECT_EQ(log.objects.ReadSlot(15, {MakeDeadline()}).value().segment_copies.size(), 5);
        EXPECT_EQ(database.RecoverLsn(*log.TakeOverStream()), 20);
      },
      {});
}

TEST(StreamRecoveryTest, SummarySlotCopiesNoTrimmedSegment) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& database = log.AddDatabase();
    database.AppendSlots(12);
    database.FlushRecords();
    SleepFor(10s);
    database.AppendSlots(4);
    EXPECT_EQ(log.objects.ReadSlot(15, {MakeDeadline()}).value().segment_copies.size(), 3);
  });
}

TEST(StreamRecoveryTest, T1TakesOneRoundWithARecentHintAndSurvivesAnyOther) {
  for (const SlotNumber hint : {0UL, 570UL, 585UL, 600UL, 630UL, 5000UL, UINT64_MAX}) {
    RunLogTest(
        [&](LogHarness& log) {
          LoggedDatabase& database = log.AddDatabase();
          log.store->SetInterceptor(
              [](const auto&, auto& behavior) { behavior.first_byte_delay = 50ms; });
          database.AppendSlots(600);
          SleepFor(1s);
          const TimePoint start_time = GetTime();
          const auto handle_end_found = [&](const ScannedStream& end) {
            EXPECT_EQ(GetTime() - start_time < 100ms, hint == 585 || hint == 600) << hint;
            const auto sealed = SealStreamWithoutLeaseWait(*log.store, log.writer->GetId(),
                                                           MakeDeadline(), {.scanned = &end});
            EXPECT_EQ(database.RecoverLsn(*sealed.value().stream), 600);
          };
          EXPECT_OK(ScanStream(*log.store, log.writer->GetId(), MakeDeadline(),
                               {.end_slot_hint = hint, .handle_end_found = handle_end_found}));
        },
        {});
  }
}

TEST(StreamRecoveryTest, G2KeepsTheSealsThatFenceALatePut) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& database = log.AddDatabase();
    const auto unblocked = log.BlockWriterSlot(3);
    database.AppendSlots(4);
    const auto stream = log.TakeOverStream();
    EXPECT_THAT(stream->ListRecordRanges().value(),
                testing::ElementsAre(RecordRange{database.id, kEpoch, 1, 3}));
    ASSERT_OK(stream->TrimSegments(*log.store, MakeDeadline()));
    EXPECT_EQ(log.ReadTrimSlot(), 3);
    EXPECT_THAT(log.objects.ListSlots(MakeDeadline()).value(),
                testing::UnorderedElementsAre(3, 4, 5, 6));
    unblocked->SetValue(true);
    SleepFor(1s);
    EXPECT_EQ(database.confirmed_lsn, 3);
    EXPECT_TRUE(log.TakeOverStream()->ListRecordRanges().value().empty());
  });
}

TEST(StreamRecoveryTest, MissingTrimMarkIsCorrupt) {
  RunLogTest([](LogHarness& log) {
    EXPECT_ERROR(SealStream(*log.store, {5, 5}, MakeDeadline()), ErrorCode::kCorrupt,
                 MakeTrimMarkKey({5, 5}));
  });
}

// Applies `damage_slot` to slot 1, which holds the only record of one of three databases.
void ExpectConfinedDamage(const std::function<void(LogHarness&, std::string& bytes)>& damage_slot) {
  RunLogTest(
      [&](LogHarness& log) {
        LoggedDatabase& earlier = log.AddDatabase();
        LoggedDatabase& affected = log.AddDatabase();
        LoggedDatabase& later = log.AddDatabase();
        earlier.AppendSlots(1);
        affected.AppendSlots(1);
        later.AppendSlots(20);
        ASSERT_OK_AND_ASSIGN(auto object,
                             log.store->GetObject(log.GetKey(1), {}, {MakeDeadline()}));
        damage_slot(log, object.bytes);
        for (int recovery = 0; recovery < 2; ++recovery) {
          const auto stream = log.TakeOverStream();
          EXPECT_TRUE(log.writer->IsStopped());
          EXPECT_EQ(earlier.RecoverLsn(*stream), 1);
          EXPECT_EQ(later.RecoverLsn(*stream), 20);
          EXPECT_ERROR(affected.CollectRecords(*stream), ErrorCode::kCorrupt, log.GetKey(1));
          EXPECT_OK(stream->CollectCommittedRecords(affected.id, kEpoch, 0, /*snapshot_lsn=*/1,
                                                    MakeDeadline()));
          EXPECT_EQ(stream->ListRecordRanges().value().size(), 3);
        }
      },
      {.window = 4, .max_summarized_segment_bytes = 0});
}

TEST(StreamDamageTest, BitFlipInAChunk) {
  ExpectConfinedDamage([](LogHarness& log, std::string& bytes) {
    bytes.back() ^= 1;
    log.OverwriteSlot(1, bytes);
  });
}

TEST(StreamDamageTest, BitFlipInTheHeader) {
  ExpectConfinedDamage([](LogHarness& log, std::string& bytes) {
    bytes[30] ^= 1;
    log.OverwriteSlot(1, bytes);
  });
}

TEST(StreamDamageTest, EmptyObject) {
  ExpectConfinedDamage([](LogHarness& log, std::string&) { log.OverwriteSlot(1, ""); });
}

TEST(StreamDamageTest, CopyOfAnotherSlot) {
  ExpectConfinedDamage([](LogHarness& log, std::string&) {
    EXPECT_OK(log.store->CopyObject(log.GetKey(0), log.GetKey(1), {MakeDeadline()}));
  });
}

TEST(StreamDamageTest, DeletedObject) {
  ExpectConfinedDamage([](LogHarness& log, std::string&) { log.DeleteSlots({1}); });
}

TEST(StreamDamageTest, DeletedObjectReplacedByASeal) {
  ExpectConfinedDamage([](LogHarness& log, std::string&) { log.WriteSeal(1); });
}

TEST(StreamDamageTest, DeletedRunLongerThanTheWindowFailsEveryDatabaseThatItMayAffect) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& continued = log.AddDatabase();
    LoggedDatabase& affected = log.AddDatabase();
    const LoggedDatabase& idle = log.AddDatabase();
    continued.AppendSlots(1);
    affected.AppendSlots(6);
    const LoggedDatabase& claimed_later = log.AddDatabase();
    continued.AppendSlots(1);
    log.DeleteSlots({1, 2, 3, 4, 5, 6});
    const auto stream = log.TakeOverStream();
    EXPECT_EQ(continued.RecoverLsn(*stream), 2);
    EXPECT_EQ(claimed_later.RecoverLsn(*stream), 0);
    EXPECT_ERROR(affected.CollectRecords(*stream), ErrorCode::kCorrupt, log.GetKey(1));
    EXPECT_ERROR(idle.CollectRecords(*stream), ErrorCode::kCorrupt, log.GetKey(1));
    EXPECT_ERROR(stream->ListRecordRanges(), ErrorCode::kCorrupt, log.GetKey(1));
  });
}

TEST(StreamDamageTest, DamagedLastSegmentIsNotATornTail) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& database = log.AddDatabase();
    database.AppendSlots(3);
    log.OverwriteSlot(2, "invalid");
    EXPECT_ERROR(database.CollectRecords(*log.TakeOverStream()), ErrorCode::kCorrupt,
                 log.GetKey(2));
  });
}

}  // namespace
}  // namespace wakedb
