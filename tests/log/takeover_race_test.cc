// One writer races with takers and a follower on the `faulty` store, under pauses and clock drift.

#include "log/stream_follower.h"
#include "store/scheduled_store.h"
#include "tests/log/log_harness.h"

namespace wakedb {
namespace {

constexpr size_t kDatabaseCount = 6;
constexpr size_t kTakerCount = 3;

Duration DrawDuration(Duration limit) { return Duration(GenerateRandom() % limit.count()); }

class TakeoverRace {
 public:
  TakeoverRace(Simulation& simulation, double writer_clock_rate)
      : simulation_(simulation), writer_clock_rate_(writer_clock_rate) {}

  // Returns whether the writer held its lease after a taker had finished.
  bool RunRace() {
    SimulatedProcess& writer = StartPausingProcess("writer", [this] { RunWriter(); });
    writer.SetClockRate(writer_clock_rate_);
    // A correct wall clock would end the lease in time at any rate.
    SpawnFiber([&writer, lag = Duration(int64_t(10e6 * (1 - writer_clock_rate_)))] {
      for (;; SleepFor(10ms)) writer.ShiftWallClock(-lag);
    });
    while (databases_.empty() || databases_[0].confirmed_lsn == 0) SleepFor(10ms);
    StartPausingProcess("follower", [this] { RunFollower(); });
    SleepFor(DrawDuration(5s));
    if (GenerateRandom() % 2 == 0) SpawnFiber([this] { DelayWriterRequests(); });
    for (size_t index = 0; index < kTakerCount; ++index) {
      StartPausingProcess(fmt::format("taker{}", index), [this] { RunTaker(); });
    }
    while (closed_streams_.size() < kTakerCount && !testing::Test::HasFailure()) SleepFor(100ms);
    SleepFor(10s);

    const StreamObjects objects(*store_, writer_->GetId());
    const SlotIndex all_slots = ReadAllSlots(objects);
    const SlotNumber trim_slot = objects.ReadTrimMark({MakeDeadline()}).value().first_retained_slot;
    for (const LoggedDatabase& database : databases_) {
      const Lsn stored_lsn =
          VerifyRecords(all_slots.FindChunks(database.id, kEpoch, trim_slot, database.snapshot_lsn)
                            .value()
                            .ReadRecords(objects, {MakeDeadline()}),
                        database.id, database.snapshot_lsn);
      for (const auto& stream : closed_streams_) {
        EXPECT_GE(database.RecoverLsn(*stream), database.confirmed_lsn);
        EXPECT_EQ(database.RecoverLsn(*stream), stored_lsn);
      }
    }
    return lease_outlived_takeover_;
  }

 private:
  // Unlike a taker, it skips no repeated slot (T3).
  static SlotIndex ReadAllSlots(const StreamObjects& objects) {
    SlotIndex index(objects.GetId());
    const std::vector<SlotNumber> slots = objects.ListSlots(MakeDeadline()).value();
    EXPECT_OK(RunConcurrently(slots.size(), 64, [&](size_t i) -> Status {
      ASSIGN_OR_RETURN(SlotContent content, objects.ReadSlot(slots[i], {MakeDeadline()}));
      index.AddSlot(slots[i], std::move(content));
      return {};
    }));
    return index;
  }

  SimulatedProcess& StartPausingProcess(const std::string& host, Task task) {
    SimulatedProcess& process = simulation_.StartProcess(host, std::move(task));
    SpawnFiber([&process] {
      while (true) {
        SleepFor(DrawDuration(4s));
        process.SetPaused(true);
        SleepFor(DrawDuration(2s));
        process.SetPaused(false);
      }
    });
    return process;
  }

  // A writer that cannot read a seal keeps its lease until it expires.
  void DelayWriterRequests() {
    SleepFor(DrawDuration(1s));
    store_->SetInterceptor([end_time = GetTime() + 5s](const auto& request, auto&) {
      if (request.priority == StorePriority::kCommit) SleepUntil(end_time);
    });
  }

  ObjectStore& ConnectToStore() {
    return *clients_.emplace_back(GenerateRandom() % 2 == 0 ? CreateScheduledStore(store_)
                                                            : store_);
  }

  void RunWriter() {
    const StreamOptions options{.window = 1U << (GenerateRandom() % 7),
                                .reserves_probe_slot = false,
                                .trim_interval = 100ms,
                                .delete_delay = 10ms};
    ASSERT_OK_AND_ASSIGN(writer_, CreateStream(ConnectToStore(), options, MakeDeadline()));
    while (databases_.size() < kDatabaseCount) LogHarness::AddDatabase(*writer_, databases_);
    while (true) {
      if (!closed_streams_.empty() && writer_->HasLease()) lease_outlived_takeover_ = true;
      LoggedDatabase& database = databases_[GenerateRandom() % kDatabaseCount];
      if (!database.AppendRecord()) return;
      if (GenerateRandom() % 10 == 0) database.FlushRecords();
      SleepFor(DrawDuration(10ms));
    }
  }

  void RunTaker() {
    SleepFor(DrawDuration(1s));
    ASSERT_OK_AND_ASSIGN(auto stream,
                         SealStream(ConnectToStore(), writer_->GetId(), MakeDeadline()));
    closed_streams_.push_back(std::move(stream));
  }

  void RunFollower() {
    StreamFollower follower(ConnectToStore(), writer_->GetId());
    const LoggedDatabase& database = databases_[0];
    for (Lsn applied_lsn = 0;; SleepFor(DrawDuration(1s))) {
      const Lsn required_lsn = database.confirmed_lsn;
      ASSERT_OK_AND_ASSIGN(
          const FollowedRecords followed,
          follower.ReadRecords(database.id, kEpoch, 0, applied_lsn, GetTime(), MakeDeadline()));
      applied_lsn = VerifyRecords(followed.records, database.id, applied_lsn);
      if (applied_lsn >= database.snapshot_lsn) {
        EXPECT_GE(applied_lsn, required_lsn);
      }
      applied_lsn = std::max(applied_lsn, database.snapshot_lsn);
    }
  }

  Simulation& simulation_;
  const double writer_clock_rate_;
  const std::shared_ptr<MemoryStore> store_ = CreateMemoryStore("faulty");
  std::vector<std::shared_ptr<ObjectStore>> clients_;
  std::shared_ptr<StreamWriter> writer_;
  std::deque<LoggedDatabase> databases_;
  std::vector<std::shared_ptr<const ClosedStream>> closed_streams_;
  bool lease_outlived_takeover_ = false;
};

size_t CountLeaseViolations(uint64_t seed_count, double writer_clock_rate) {
  spdlog::set_level(spdlog::level::err);
  size_t violation_count = 0;
  for (uint64_t seed = 0; seed < seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RunSimulation(seed, [&](Simulation& simulation) {
      violation_count += TakeoverRace(simulation, writer_clock_rate).RunRace();
    });
  }
  return violation_count;
}

TEST(TakeoverRaceTest, EveryTakerRecoversEveryConfirmedRecordAndOutlastsTheLease) {
  EXPECT_EQ(CountLeaseViolations(200, 100.0 / (100 + kClockRateMarginPercent)), 0);
}

TEST(TakeoverRaceTest, DriftBeyondTheMarginViolatesLeasesButLosesNoRecord) {
  EXPECT_GT(CountLeaseViolations(30, 0.25), 0);
}

}  // namespace
}  // namespace wakedb
