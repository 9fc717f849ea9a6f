#include <rapidcheck.h>

#include <set>

#include "log/segment_pipeline.h"
#include "runtime/real/real_runtime.h"
#include "store/partitioned_keys.h"
#include "tests/log/log_harness.h"

namespace wakedb {
namespace {

TEST(StreamWriterTest, IdleStreamSendsAtOnceAndThenBatches) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& database = log.AddDatabase();
    for (int index = 0; index < 5; ++index) {
      ASSERT_OK(database.AppendRecord());
      SleepFor(1ms);
      EXPECT_EQ(log.writer->GetNextUnattemptedSlot(), 1);
    }
    SleepFor(20ms);
    EXPECT_EQ(log.writer->GetNextUnattemptedSlot(), 2);
    EXPECT_EQ(database.confirmed_lsn, 5);
  });
}

TEST(StreamWriterTest, A1StopsOneWindowPastAnUnconfirmedSlot) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& database = log.AddDatabase();
    const auto unblocked = log.BlockWriterSlot(1);
    database.AppendSlots(10);
    EXPECT_EQ(log.writer->GetNextUnattemptedSlot(), 5);
    unblocked->SetValue(true);
    SleepFor(50ms);
    EXPECT_EQ(database.confirmed_lsn, 10);
  });
}

TEST(StreamWriterTest, A2RetriesASlotThroughEachFaultAndALongOutage) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& database = log.AddDatabase();
    for (StoreFault fault :
         {StoreFault::kInternalError, StoreFault::kSlowDown, StoreFault::kConflict,
          StoreFault::kReplyLost, StoreFault::kLateWrite}) {
      log.store->SetInterceptor([fault](const auto& request, RequestBehavior& behavior) mutable {
        if (request.bytes) behavior.fault = std::exchange(fault, StoreFault::kNone);
      });
      database.AppendSlots(1);
      EXPECT_EQ(database.confirmed_lsn, database.appended_lsn);
    }
    log.store->SetOutage(true);
    database.AppendSlots(2);
    SleepFor(100s);
    EXPECT_EQ(database.confirmed_lsn, 5);
    EXPECT_ERROR(log.writer->WaitForProof(GetTime() + 1s), ErrorCode::kUnavailable);
    log.store->SetOutage(false);
    SleepFor(1s);
    EXPECT_TRUE(log.writer->HasLease());
    EXPECT_EQ(database.confirmed_lsn, 7);
    EXPECT_EQ(database.RecoverLsn(*log.TakeOverStream()), 7);
  });
}

TEST(StreamWriterTest, A3WaitsForOtherDatabasesOnlyInStreamOrder) {
  for (const bool in_stream_order : {false, true}) {
    RunLogTest(
        [&](LogHarness& log) {
          LoggedDatabase& delayed = log.AddDatabase();
          LoggedDatabase& other = log.AddDatabase();
          const auto unblocked = log.BlockWriterSlot(0);
          delayed.AppendSlots(2);
          other.AppendSlots(1);
          EXPECT_EQ(delayed.confirmed_lsn, 0);
          EXPECT_EQ(other.confirmed_lsn, in_stream_order ? 0 : 1);
          unblocked->SetValue(true);
          SleepFor(10ms);
          EXPECT_EQ(delayed.confirmed_lsn, 2);
          EXPECT_EQ(other.confirmed_lsn, 1);
        },
        {.max_repeated_bytes = 0, .acknowledge_in_stream_order = in_stream_order});
  }
}

TEST(StreamWriterTest, A5SealStopsTheStreamThroughAPutOrAProbe) {
  for (const bool is_idle : {false, true}) {
    RunLogTest([&](LogHarness& log) {
      LoggedDatabase& database = log.AddDatabase();
      database.AppendSlots(1);
      log.WriteSeal(1);
      is_idle ? SleepFor(500ms) : database.AppendSlots(1);
      ASSERT_TRUE(log.writer->IsStopped());
      log.writer->WaitUntilStopped();
      EXPECT_FALSE(log.writer->HasLease());
      EXPECT_EQ(database.confirmed_lsn, 1);
      EXPECT_ERROR(database.AppendRecord(), ErrorCode::kFenced);
      EXPECT_ERROR(log.writer->WaitForProof(MakeDeadline()), ErrorCode::kFenced);
      EXPECT_ERROR(log.writer->WaitForCapacity(MakeDeadline()), ErrorCode::kFenced);
    });
  }
}

TEST(StreamWriterTest, A6ConfirmsAndRecoversARecordWhoseOwnSlotIsSealed) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& delayed = log.AddDatabase();
    LoggedDatabase& other = log.AddDatabase();
    log.BlockWriterSlot(0);
    delayed.AppendSlots(1);
    EXPECT_EQ(delayed.confirmed_lsn, 0);
    other.AppendSlots(2);
    EXPECT_EQ(delayed.confirmed_lsn, 1);
    EXPECT_EQ(log.objects.ReadSlot(2, {MakeDeadline()}).value().header.directory.size(), 1);
    const auto stream = log.TakeOverStream();
    EXPECT_EQ(log.ReadSlotKind(0), SlotKind::kSeal);
    EXPECT_EQ(delayed.RecoverLsn(*stream), 1);
    EXPECT_EQ(other.RecoverLsn(*stream), 2);
  });
}

TEST(StreamWriterTest, A6HedgedRecordIsConfirmedAndRecoveredFromAnyOfItsSlots) {
  // The last position makes a slot without new records a summary slot.
  for (const SlotNumber first_slot : {SlotNumber{1}, SlotNumber{kSlotGroupSize - 3}}) {
    for (uint64_t offset = 0; offset < 3; ++offset) {
      RunLogTest(
          [&](LogHarness& log) {
            LoggedDatabase& other = log.AddDatabase();
            other.AppendSlots(first_slot - 1);
            ASSERT_OK(other.AppendRecord());
            SleepFor(1ms);
            LoggedDatabase& hedged = log.AddDatabase(/*hedges_first_record=*/true);
            log.BlockRequests([&, key = log.GetKey(first_slot + offset)](const auto& request) {
              return request.bytes && request.priority == StorePriority::kCommit &&
                     request.key != key;
            });
            ASSERT_OK(hedged.AppendRecord());
            SleepFor(1ms);
            EXPECT_EQ(hedged.confirmed_lsn, 1);
            hedged.AppendSlots(1);
            EXPECT_EQ(log.writer->GetNextUnattemptedSlot(), first_slot + 4);
            const auto stream = log.TakeOverStream();
            EXPECT_EQ(hedged.RecoverLsn(*stream), 1);
            EXPECT_EQ(other.RecoverLsn(*stream), first_slot.GetValue());
          },
          {.window = 8});
    }
  }
}

TEST(StreamWriterTest, A6EndsTheHedgesOfARecordThatALargeOneHasDisplaced) {
  RunLogTest(
      [](LogHarness& log) {
        LoggedDatabase& hedged = log.AddDatabase(/*hedges_first_record=*/true);
        LoggedDatabase& other = log.AddDatabase();
        ASSERT_OK(hedged.AppendRecord());
        ASSERT_OK(other.appender->AppendRecord(MakeRecord(other.id, 1, 128 * kKiB)));
        SleepFor(20ms);
        EXPECT_EQ(hedged.confirmed_lsn, 1);
        EXPECT_EQ(other.confirmed_lsn, 1);
        EXPECT_EQ(log.writer->GetNextUnattemptedSlot(), 2);
      },
      {.window = 8, .target_segment_bytes = 1, .max_repeated_bytes = 64 * kKiB});
}

TEST(StreamWriterTest, A6HedgesNoRecordOnceHalfTheWindowIsInUse) {
  RunLogTest([](LogHarness& log) {
    log.BlockWriterSlot(0);
    log.AddDatabase().AppendSlots(2);
    log.AddDatabase(/*hedges_first_record=*/true).AppendSlots(1);
    EXPECT_EQ(log.writer->GetNextUnattemptedSlot(), 3);
  });
}

TEST(StreamWriterTest, A6ReportsDamageToTheOnlyStoredCopyOfARecord) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& delayed = log.AddDatabase();
    log.BlockWriterSlot(0);
    delayed.AppendSlots(1);
    log.AddDatabase().AppendSlots(1);
    delayed.AppendSlots(1);
    log.OverwriteSlot(1, "damaged");
    EXPECT_ERROR(delayed.CollectRecords(*log.TakeOverStream()), ErrorCode::kCorrupt, log.GetKey(1));
  });
}

TEST(StreamWriterTest, F1IdleStreamKeepsItsLeaseWithoutPuts) {
  for (const char* profile : {"standard", "faulty"}) {
    RunLogTest([&](LogHarness& log) {
      log.store->SetProfile(profile);
      ASSERT_OK(log.writer->WaitForProof(MakeDeadline()));
      for (const TimePoint end_time = GetTime() + 600s; GetTime() < end_time; SleepFor(5ms)) {
        ASSERT_TRUE(log.writer->HasLease());
      }
      EXPECT_EQ(log.store->GetStatistics().put_count, 2);  // Trim mark and stream marker.
    });
  }
}

TEST(StreamWriterTest, F1GrantsNoLeaseFromASlotOutsideTheWindow) {
  RunLogTest([](LogHarness& log) {
    log.BlockWriterSlot(0);
    log.AddDatabase().AppendSlots(4);
    log.TakeOverStream();
    EXPECT_EQ(log.ReadSlotKind(4), SlotKind::kEmpty);
    EXPECT_FALSE(log.writer->HasLease());
  });
}

TEST(StreamWriterTest, F1CountsTheLeaseFromTheFirstAttempt) {
  RunLogTest([](LogHarness& log) {
    log.store->SetInterceptor([](const auto&, auto& behavior) { behavior.first_byte_delay = 2s; });
    LoggedDatabase& database = log.AddDatabase();
    database.AppendSlots(1);
    SleepFor(2s);
    EXPECT_EQ(database.confirmed_lsn, 1);
    EXPECT_FALSE(log.writer->HasLease());
  });
}

TEST(StreamWriterTest, F1SlowRequestProvesOnlyWhatArrivedBeforeItWasSent) {
  RunLogTest([](LogHarness& log) {
    log.store->SetInterceptor([](const auto&, auto& behavior) { behavior.first_byte_delay = 2s; });
    SleepFor(5s);
    const RequestTimes request{.arrival_time = GetTime()};
    ASSERT_OK(log.writer->WaitForProof(MakeDeadline(), request));
    EXPECT_GE(GetTime() - request.arrival_time, 2s);
    EXPECT_LT(GetTime() - request.arrival_time, 2100ms);
    EXPECT_FALSE(log.writer->HasLease());
    EXPECT_FALSE(log.writer->HasProof({.arrival_time = request.arrival_time + 100ms}));
  });
}

TEST(StreamWriterTest, G1TrimStopsAtTheOldestUnreleasedRecord) {
  RunLogTest(
      [](LogHarness& log) {
        LoggedDatabase& busy = log.AddDatabase();
        LoggedDatabase& idle = log.AddDatabase();
        busy.AppendSlots(2);
        idle.AppendSlots(1);
        EXPECT_FALSE(idle.appender->IsHoldingBackTrim());
        busy.AppendSlots(5);
        busy.FlushRecords();
        EXPECT_TRUE(idle.appender->IsHoldingBackTrim());
        EXPECT_FALSE(busy.appender->IsHoldingBackTrim());
        idle.appender.reset();
        SleepFor(20s);
        EXPECT_EQ(log.ReadTrimSlot(), 2);
        EXPECT_EQ(log.ReadSlotKind(1), SlotKind::kEmpty);
        EXPECT_EQ(idle.RecoverLsn(*log.TakeOverStream()), 1);
      },
      {.max_retained_slots = 5});
}

TEST(StreamWriterTest, G1CloseTrimsOnlyConfirmedSlots) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& database = log.AddDatabase();
    log.BlockWriterSlot(2);
    database.AppendSlots(4);
    database.appender->ReleaseRecords(4);
    log.writer->CloseStream(MakeDeadline());
    EXPECT_TRUE(log.writer->IsStopped());
    EXPECT_EQ(log.ReadTrimSlot(), 2);
    EXPECT_THAT(log.objects.ListSlots(MakeDeadline()).value(), testing::ElementsAre(3));
  });
}

TEST(StreamWriterTest, LargeRecordAppliesBackpressureUntilConfirmed) {
  RunLogTest(
      [](LogHarness& log) {
        const LoggedDatabase& database = log.AddDatabase();
        const auto unblocked = log.BlockWriterSlot(0);
        const RecordRef record = MakeRecord(database.id, 1, 10 * kMiB);
        ASSERT_OK(database.appender->AppendRecord(record));
        EXPECT_ERROR(log.writer->WaitForCapacity(GetTime() + 1s), ErrorCode::kOverloaded);
        unblocked->SetValue(true);
        EXPECT_OK(log.writer->WaitForCapacity(GetTime() + 1s));
        EXPECT_TRUE(*database.CollectRecords(*log.TakeOverStream()).value().at(0) == *record);
      },
      {.max_unconfirmed_bytes = kMiB});
}

TEST(StreamWriterTest, RefusesInvalidInput) {
  RunLogTest([](LogHarness& log) {
    LoggedDatabase& database = log.AddDatabase();
    database.AppendSlots(1);
    LogAppender& appender = *database.appender;
    EXPECT_ERROR(appender.AppendRecord(MakeRecord(database.id, 3)), ErrorCode::kInvalidArgument);
    EXPECT_ERROR(appender.AppendRecord(MakeRecord({9, 9}, 2)), ErrorCode::kInvalidArgument);
    EXPECT_ERROR(appender.AppendRecord(MakeRecord(database.id, 2, kMaxRecordPayloadBytes)),
                 ErrorCode::kLimitExceeded);
    EXPECT_ERROR(CreateStream(*log.store, {.window = 0}, MakeDeadline()),
                 ErrorCode::kInvalidArgument, "window");
  });
}

TEST(StreamWriterTest, ConfirmsRecordsFromSeveralWorkers) {
  constexpr size_t kWorkerCount = 4;
  constexpr Lsn kRecordCount = 5000;
  std::optional<LogHarness> log;
  std::array<Future<bool>, kWorkerCount> confirmed;
  RunOnRealRuntime({.worker_count = kWorkerCount}, [&] {
    log.emplace(StreamOptions{.lease_duration = 50ms, .target_segment_bytes = 4 * kKiB});
    for (size_t worker = 0; worker < kWorkerCount; ++worker) {
      GetRuntime().SpawnFiber(worker, [&, worker] {
        const auto appender = log->writer->CreateAppender([&, worker](Lsn lsn) {
          if (lsn == kRecordCount) confirmed[worker].SetValue(true);
        });
        for (Lsn lsn = 1; lsn <= kRecordCount; ++lsn) {
          EXPECT_OK(appender->AppendRecord(MakeRecord({1, worker}, lsn)));
        }
      });
    }
    for (Future<bool>& future : confirmed) future.WaitForValue();
    const auto stream = log->TakeOverStream();
    for (size_t worker = 0; worker < kWorkerCount; ++worker) {
      EXPECT_EQ((LoggedDatabase{.id = {1, worker}}.RecoverLsn(*stream)), kRecordCount);
    }
  });
}

// One SQL operation can block a worker for seconds.
TEST(StreamWriterTest, ConfirmsRecordsWhileAnotherWorkerIsBlocked) {
  constexpr Lsn kExpectedLsn = 50;
  constexpr Lsn kMaxLsn = 1000;
  std::optional<LogHarness> log;
  std::atomic<bool> is_blocked = true;
  std::atomic<Lsn> confirmed_lsn = Lsn();
  RunOnRealRuntime({.worker_count = 2}, [&] {
    GetRuntime().SpawnFiber(1, [&] { is_blocked.wait(true); });
    log.emplace(StreamOptions{.window = 4, .batch_interval = 0ms});
    const auto appender = log->writer->CreateAppender([&](Lsn lsn) { confirmed_lsn = lsn; });
    for (Lsn lsn = 1; lsn <= kMaxLsn && confirmed_lsn < kExpectedLsn; ++lsn, SleepFor(1ms)) {
      EXPECT_OK(appender->AppendRecord(MakeRecord({1, 1}, lsn)));
    }
    EXPECT_GE(confirmed_lsn, kExpectedLsn);
    is_blocked = false;
    is_blocked.notify_one();
  });
}

TEST(CommitPipelineTest, ConfirmsTheLongestStoredPrefixOfEachDatabaseInAnyOrder) {
  EXPECT_TRUE(rc::check([](const std::vector<std::pair<bool, uint8_t>>& steps, uint8_t limit) {
    SegmentPipeline pipeline({1, 1}, {.window = 4096, .max_repeated_bytes = size_t{4} * limit});
    const std::array appenders = {std::make_shared<AppenderState>(),
                                  std::make_shared<AppenderState>()};
    std::array<Lsn, 2> appended_lsns{};
    std::array<Lsn, 2> confirmed_lsns{};
    std::array<std::set<Lsn>, 2> stored_lsns;
    std::vector<SegmentBatch> in_flight;
    for (const auto& [database, choice] : steps) {
      if (in_flight.empty() || choice % 3 != 0) {
        const RecordRef record = MakeRecord({1, database}, ++appended_lsns[database]);
        RC_ASSERT(pipeline.QueueRecord(appenders[database], record).has_value());
        in_flight.push_back(pipeline.StartSlot(TimePoint()));
        continue;
      }
      const auto batch = in_flight.begin() + choice / 3 % in_flight.size();
      for (const auto& part : batch->parts) {
        const LogRecord& record = *part->runs.at(0).at(0);
        stored_lsns[record.database_id.low].insert(record.commit.lsn);
      }
      for (const auto& [appender, lsn] : pipeline.ConfirmSlot(batch->header.slot, TimePoint())) {
        confirmed_lsns[appender == appenders[1]] = lsn;
      }
      in_flight.erase(batch);
      for (const size_t index : {0, 1}) {
        Lsn expected_lsn = 0;
        while (stored_lsns[index].contains(expected_lsn + 1)) ++expected_lsn;
        RC_ASSERT(confirmed_lsns[index] == expected_lsn);
      }
    }
  }));
}

// C6.
TEST(StreamWriterTest, OutageOfReadsAfterAHeartbeatGapStopsOnlyAnUnlistedStream) {
  for (const bool is_listed : {true, false}) {
    bool has_gap = false;
    RunLogTest(
        [&](LogHarness& log) {
          const std::string id = log.writer->GetId().ToString();
          for (const std::string prefix : {"streams/", "stream-ids/"}) {
            if (is_listed) break;
            ASSERT_OK(log.store->DeleteObject(MakePartitionedKey(prefix + id), {MakeDeadline()}));
          }
          log.store->SetInterceptor([](const InterceptedRequest& request, auto& behavior) {
            if (request.operation == StoreOperation::kGet) behavior.fault = StoreFault::kSlowDown;
          });
          has_gap = true;
          SleepFor(3s);
          LoggedDatabase& database = log.AddDatabase();
          ASSERT_OK(database.AppendRecord());
          SleepFor(1s);
          EXPECT_EQ(database.confirmed_lsn, is_listed ? 1 : 0);
          log.store->SetInterceptor(nullptr);
          SleepFor(1s);
          EXPECT_EQ(log.writer->IsStopped(), !is_listed);
        },
        {.get_last_heartbeat_gap_time = [&] { return has_gap ? GetTime() : TimePoint::min(); }});
  }
}

}  // namespace
}  // namespace wakedb
