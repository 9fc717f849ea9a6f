// Streams that share an uplink of limited bandwidth. The tests print the figures of
// journal/log-congestion.md.

#include <random>

#include "store/scheduled_store.h"
#include "tests/log/log_harness.h"
#include "tests/store/link_limited_store.h"

namespace wakedb {
namespace {

struct LatencySummary {
  size_t count = 0;
  double p50_ms = 0;
  double p99_ms = 0;
};

class Uplink {
 public:
  Uplink(double bytes_per_second, bool is_fair)
      : backend_(CreateMemoryStore("standard")),
        link_(CreateLinkLimitedStore(
            backend_, {.bytes_per_second = bytes_per_second, .is_fair = is_fair, .is_uplink = true},
            timeout_count_)),
        random_bytes_(32 * kMiB, 0) {
    std::ranges::generate(random_bytes_, std::mt19937_64(GenerateRandom()));
  }

  // One node, with its own request scheduler.
  StreamWriter& AddWriter() {
    stores_.push_back(CreateScheduledStore(link_, {}));
    return *writers_.emplace_back(CreateStream(*stores_.back(), {}, MakeDeadline()).value());
  }

  // For the last node that was added.
  void StartHeartbeats() {
    SpawnFiber([store = stores_.back()] {
      for (;; SleepFor(500ms)) {
        EXPECT_OK(store->PutObject("heartbeat", ShareBytes(std::string(100, 'h')), {},
                                   {MakeDeadline(), StorePriority::kCommit}));
      }
    });
  }

  size_t CountUnconfirmedRecords() const {
    size_t count = 0;
    for (const Database& database : databases_)
      count += database.appended_lsn - database.confirmed_lsn;
    return count;
  }

  // Appends to a new database with Poisson arrivals at `rate_per_second`, which may change.
  void StartLoad(StreamWriter& writer, const double& rate_per_second, size_t record_bytes) {
    SpawnFiber([this, &writer, &rate_per_second, record_bytes] {
      Database& database = AddDatabase(writer);
      std::mt19937_64 random(GenerateRandom());
      while (true) {
        const double seconds = std::exponential_distribution(rate_per_second)(random);
        SleepFor(Duration(static_cast<int64_t>(seconds * 1e9)));
        database.append_times.push_back(GetTime());
        AppendRecord(database, record_bytes);
      }
    });
  }

  // Keeps `record_count` records of a new database unconfirmed, as far as the writer admits them.
  const Lsn& StartBulkLoad(StreamWriter& writer, size_t record_count, size_t record_bytes) {
    Database& database = AddDatabase(writer);
    SpawnFiber([this, &writer, &database, record_count, record_bytes] {
      for (;; SleepFor(1ms)) {
        if (database.appended_lsn - database.confirmed_lsn < record_count &&
            writer.WaitForCapacity(MakeDeadline(), database.appender.get(), record_bytes))
          AppendRecord(database, record_bytes);
      }
    });
    return database.confirmed_lsn;
  }

  void PauseStore(Duration duration) {
    backend_->SetInterceptor(
        [end_time = GetTime() + duration](const auto&, auto&) { SleepUntil(end_time); });
    SleepFor(duration);
  }

  // Of the records of StartLoad() that are confirmed during the next `duration`.
  LatencySummary MeasureLatency(Duration duration) {
    latencies_ms_.clear();
    SleepFor(duration);
    if (latencies_ms_.empty()) return {};
    std::ranges::sort(latencies_ms_);
    const size_t count = latencies_ms_.size();
    return {count, latencies_ms_[count / 2], latencies_ms_[count * 99 / 100]};
  }

  MemoryStore& GetBackend() { return *backend_; }

 private:
  struct Database {
    DatabaseId id;
    std::shared_ptr<LogAppender> appender;
    Lsn appended_lsn = 0;
    Lsn confirmed_lsn = 0;
    std::deque<TimePoint> append_times;
  };

  Database& AddDatabase(StreamWriter& writer) {
    Database& database = databases_.emplace_back(Database{.id = {1, databases_.size()}});
    database.appender = writer.CreateAppender([this, &database](Lsn lsn) {
      for (; database.confirmed_lsn < lsn; ++database.confirmed_lsn) {
        if (database.append_times.empty()) continue;
        latencies_ms_.push_back(ToMilliseconds(GetTime() - database.append_times.front()));
        database.append_times.pop_front();
      }
    });
    database.appender->ReleaseRecords(UINT64_MAX);
    return database;
  }

  void AppendRecord(Database& database, size_t record_bytes) {
    const size_t offset = GenerateRandom() % (random_bytes_.size() - record_bytes);
    EXPECT_OK(database.appender->AppendRecord(std::make_shared<LogRecord>(
        LogRecord{.database_id = database.id,
                  .commit = {.lsn = ++database.appended_lsn},
                  .payload = random_bytes_.substr(offset, record_bytes)})));
  }

  size_t timeout_count_ = 0;
  const std::shared_ptr<MemoryStore> backend_;
  const std::shared_ptr<ObjectStore> link_;
  std::string random_bytes_;
  std::vector<std::shared_ptr<ObjectStore>> stores_;
  std::vector<std::shared_ptr<StreamWriter>> writers_;
  std::deque<Database> databases_;
  std::vector<double> latencies_ms_;
};

constexpr size_t kRecordBytes = 1200;

struct RecoveryCase {
  size_t node_count;
  double commits_per_node_second;
  // Of the link, before the trigger.
  double utilization;
  bool is_fair;
  // Zero selects five times the load for 3 s.
  Duration pause;
  size_t record_bytes = kRecordBytes;
};

// Returns the uploaded bytes per second.
double StartFleet(Uplink& uplink, size_t node_count, const double& rate_per_second,
                  size_t record_bytes = kRecordBytes) {
  for (size_t node = 0; node < node_count; ++node)
    uplink.StartLoad(uplink.AddWriter(), rate_per_second, record_bytes);
  SleepFor(2s);
  const uint64_t start_bytes = uplink.GetBackend().GetStatistics().put_bytes;
  // For at least 400 commits.
  const double seconds = std::max(2.0, 400 / (node_count * rate_per_second));
  SleepFor(Duration(static_cast<int64_t>(seconds * 1e9)));
  return (uplink.GetBackend().GetStatistics().put_bytes - start_bytes) / seconds;
}

class LogRecoveryTest : public testing::TestWithParam<RecoveryCase> {};

TEST_P(LogRecoveryTest, LatencyReturnsAtAnUnchangedLoad) {
  spdlog::set_level(spdlog::level::err);
  const RecoveryCase& parameters = GetParam();
  double rate_per_second = parameters.commits_per_node_second;
  double bytes_per_second = 0;
  std::optional<Uplink> uplink;
  RunSimulation(1, [&](Simulation&) {
    bytes_per_second = StartFleet(uplink.emplace(1e12, false), parameters.node_count,
                                  rate_per_second, parameters.record_bytes);
  });
  RunSimulation(1, [&](Simulation&) {
    uplink.emplace(bytes_per_second / parameters.utilization, parameters.is_fair);
    StartFleet(*uplink, parameters.node_count, rate_per_second, parameters.record_bytes);
    const LatencySummary before = uplink->MeasureLatency(5s);
    if (parameters.pause > 0s) {
      uplink->PauseStore(parameters.pause);
    } else {
      rate_per_second *= 5;
      SleepFor(3s);
      rate_per_second /= 5;
    }
    SleepFor(10s);
    const LatencySummary after = uplink->MeasureLatency(5s);
    fmt::print("| {} | {} | {} | {} | {} | {:.0f} / {:.0f} | {:.0f} / {:.0f} |\n",
               parameters.node_count, rate_per_second, parameters.utilization,
               parameters.is_fair ? "fair" : "FIFO", ToSeconds(parameters.pause), before.p50_ms,
               before.p99_ms, after.p50_ms, after.p99_ms);
    EXPECT_LT(before.p99_ms, 1000);
    EXPECT_GE(after.count,
              before.count - std::max(0.1 * before.count, 3 * std::sqrt(before.count)));
    EXPECT_LE(after.p99_ms, 2 * before.p99_ms);
  });
}

INSTANTIATE_TEST_SUITE_P(
    Triggers, LogRecoveryTest,
    testing::Values(RecoveryCase{6, 70, 0.2, true, 1s}, RecoveryCase{6, 70, 0.5, false, 1s},
                    RecoveryCase{6, 70, 0.5, true, 10s}, RecoveryCase{6, 70, 0.5, false, 0s},
                    RecoveryCase{6, 70, 0.75, true, 1s}, RecoveryCase{40, 10, 0.5, true, 3s},
                    RecoveryCase{2, 800, 0.5, false, 3s}, RecoveryCase{2, 800, 0.5, true, 0s},
                    RecoveryCase{8, 4, 0.3, true, 0s, 50'000},
                    RecoveryCase{8, 4, 0.3, true, 5s, 50'000},
                    RecoveryCase{4, 3, 0.3, true, 0s, 300'000}));

TEST(LogCongestionTest, UploadedBytesDoNotGrowWithTheLatency) {
  std::vector<double> bytes_per_second;
  const double rate_per_second = 200;
  std::optional<Uplink> uplink;
  for (const Duration delay : {0ms, 50ms, 150ms, 800ms}) {
    RunSimulation(1, [&](Simulation&) {
      uplink.emplace(1e12, false).GetBackend().SetInterceptor([delay](const auto&, auto& behavior) {
        behavior.first_byte_delay += delay;
      });
      bytes_per_second.push_back(StartFleet(*uplink, 1, rate_per_second));
    });
    fmt::print("| {} | {:.1f} |\n", ToMilliseconds(delay),
               bytes_per_second.back() / rate_per_second / kRecordBytes);
    EXPECT_LE(bytes_per_second.back(), 1.7 * bytes_per_second.front());
  }
}

struct BulkCase {
  size_t database_count;
  size_t record_count;
  size_t record_bytes;
};

class BulkCommitTest : public testing::TestWithParam<BulkCase> {};

TEST_P(BulkCommitTest, OtherDatabasesKeepTheLeaseAndCommit) {
  constexpr double kBytesPerSecond = 12.5e6;
  const BulkCase& parameters = GetParam();
  const double rate_per_second = 100;
  std::optional<Uplink> uplink;
  RunSimulation(1, [&](Simulation&) {
    StreamWriter& writer = uplink.emplace(kBytesPerSecond, true).AddWriter();
    uplink->StartLoad(writer, rate_per_second, kRecordBytes);
    SleepFor(1s);
    std::vector<const Lsn*> bulk_lsns;
    bulk_lsns.reserve(parameters.database_count);
    for (size_t index = 0; index < parameters.database_count; ++index) {
      bulk_lsns.push_back(
          &uplink->StartBulkLoad(writer, parameters.record_count, parameters.record_bytes));
    }
    size_t lapse_count = 0;
    SpawnFiber([&] {
      for (;; SleepFor(10ms)) lapse_count += writer.HasLease() ? 0 : 1;
    });
    const LatencySummary latency = uplink->MeasureLatency(10s);
    double bulk_bytes = 0;
    for (const Lsn* lsn : bulk_lsns) bulk_bytes += lsn->GetValue() * parameters.record_bytes;
    fmt::print("| {} x {} x {} | {:.0f} / {:.0f} | {} | {:.1f} |\n", parameters.database_count,
               parameters.record_count, parameters.record_bytes, latency.p50_ms, latency.p99_ms,
               10 * lapse_count, bulk_bytes / 10e6);
    EXPECT_EQ(lapse_count, 0);
    EXPECT_GE(latency.count, 9 * rate_per_second);
    EXPECT_LE(latency.p99_ms, 500);
    EXPECT_GE(bulk_bytes, 6 * kBytesPerSecond);
  });
}

INSTANTIATE_TEST_SUITE_P(Sizes, BulkCommitTest,
                         testing::Values(BulkCase{1, 40, 2'000'000}, BulkCase{30, 1, 2'000'000},
                                         BulkCase{1, 400, 100'000}, BulkCase{1, 2, 20'000'000}));

TEST(LogCongestionTest, BulkCommitsUseAFastLink) {
  std::optional<Uplink> uplink;
  RunSimulation(1, [&](Simulation&) {
    StreamWriter& writer = uplink.emplace(200e6, false).AddWriter();
    const Lsn& lsn = uplink->StartBulkLoad(writer, 30, 2'000'000);
    SleepFor(2s);
    fmt::print("{} MB/s\n", lsn);
    EXPECT_GE(lsn, 120);
  });
}

TEST(LogCongestionTest, BulkCommitsKeepTheirRateOnASlowStore) {
  std::optional<Uplink> uplink;
  RunSimulation(1, [&](Simulation&) {
    StreamWriter& writer = uplink.emplace(1e12, false).AddWriter();
    const double rate_per_second = 25;
    uplink->StartLoad(writer, rate_per_second, 700'000);
    SleepFor(1s);
    uplink->GetBackend().SetInterceptor(
        [](const auto&, auto& behavior) { behavior.first_byte_delay += 1s; });
    SleepFor(7s);
    EXPECT_LT(uplink->MeasureLatency(2s).p50_ms, 1500);
  });
}

TEST(LogCongestionTest, BulkCommitsKeepTheirRateIfOnlyPutsAreSlow) {
  std::optional<Uplink> uplink;
  RunSimulation(1, [&](Simulation&) {
    StreamWriter& writer = uplink.emplace(1e12, false).AddWriter();
    const double rate_per_second = 75;
    uplink->StartLoad(writer, rate_per_second, 40'000);
    SleepFor(1s);
    uplink->GetBackend().SetInterceptor([](const auto& request, auto& behavior) {
      if (request.bytes) behavior.first_byte_delay += 2s;
    });
    SleepFor(25s);
    EXPECT_LT(uplink->MeasureLatency(5s).p50_ms, 4000);
  });
}

TEST(LogCongestionTest, LostPutsOfASlowStoreAreRepeatedSoon) {
  const double rate_per_second = 40;
  std::optional<Uplink> uplink;
  for (const size_t record_bytes : {kRecordBytes, size_t{40'000}}) {
    RunSimulation(1, [&](Simulation&) {
      StreamWriter& writer = uplink.emplace(1e12, false).AddWriter();
      uplink->GetBackend().SetInterceptor([count = 0](const auto& request, auto& behavior) mutable {
        behavior.first_byte_delay = request.bytes && ++count % 100 == 0 ? 1h : 250ms;
      });
      uplink->StartLoad(writer, rate_per_second, record_bytes);
      SleepFor(10s);
      EXPECT_LT(uplink->MeasureLatency(15s).p99_ms, 1500) << record_bytes;
    });
  }
}

// Each upload takes 3 s, because eight nodes start two at once.
TEST(LogCongestionTest, SlowLargeUploadsAreNotRepeated) {
  constexpr size_t kNodeCount = 8;
  constexpr size_t kLargeRecordBytes = 1'000'000;
  constexpr double kBytesPerSecond = 5e6;
  std::optional<Uplink> uplink;
  RunSimulation(1, [&](Simulation&) {
    uplink.emplace(kBytesPerSecond, true);
    std::vector<const Lsn*> lsns(kNodeCount);
    for (const Lsn*& lsn : lsns)
      lsn = &uplink->StartBulkLoad(uplink->AddWriter(), 2, kLargeRecordBytes);
    SleepFor(40s);
    double confirmed_bytes = 0;
    for (const Lsn* lsn : lsns) confirmed_bytes += lsn->GetValue() * kLargeRecordBytes;
    fmt::print("{:.2f} of the link\n", confirmed_bytes / 40 / kBytesPerSecond);
    EXPECT_GE(confirmed_bytes, 0.65 * 40 * kBytesPerSecond);
  });
}

// The uploads of all nodes take equally long, like the round trips of a slow store.
TEST(LogCongestionTest, SaturatedUplinkIsNotTakenForASlowStore) {
  constexpr size_t kNodeCount = 8;
  constexpr size_t kLargeRecordBytes = 1'000'000;
  std::optional<Uplink> uplink;
  RunSimulation(1, [&](Simulation&) {
    uplink.emplace(5e6, true);
    for (size_t node = 0; node < kNodeCount; ++node) {
      StreamWriter& writer = uplink->AddWriter();
      uplink->StartHeartbeats();
      uplink->StartBulkLoad(writer, 100, kLargeRecordBytes);
    }
    SleepFor(30s);
    size_t max_backlog_count = 0;
    for (const TimePoint end_time = GetTime() + 30s; GetTime() < end_time; SleepFor(1s))
      max_backlog_count = std::max(max_backlog_count, uplink->CountUnconfirmedRecords());
    // The link carries them in 7 s.
    EXPECT_LE(max_backlog_count, 35);
  });
}

TEST(LogCongestionTest, ProbesDoNotMultiplyOnASlowStore) {
  std::optional<Uplink> uplink;
  RunSimulation(1, [&](Simulation&) {
    uplink.emplace(1e12, false).AddWriter();
    SleepFor(10s);
    const auto count = std::make_shared<size_t>();
    uplink->GetBackend().SetInterceptor([count](const auto&, auto& behavior) {
      ++*count;
      behavior.first_byte_delay += 700ms;
    });
    SleepFor(2s);
    *count = 0;
    SleepFor(10s);
    EXPECT_LE(*count, 55);
  });
}

TEST(LogCongestionTest, LostLargePutsAreHedged) {
  const double rate_per_second = 5;
  std::optional<Uplink> uplink;
  RunSimulation(1, [&](Simulation&) {
    StreamWriter& writer = uplink.emplace(1e12, false).AddWriter();
    uplink->GetBackend().SetInterceptor([count = 0](const auto& request, auto& behavior) mutable {
      if (request.bytes && ++count % 50 == 0) behavior.first_byte_delay = 1h;
    });
    uplink->StartLoad(writer, rate_per_second, 500'000);
    const double p99_ms = uplink->MeasureLatency(60s).p99_ms;
    fmt::print("{:.0f} ms\n", p99_ms);
    EXPECT_LT(p99_ms, 3000);
  });
}

// Loses the PUT of a record of `record_bytes`, and all requests of the next `outage_duration`.
void ExpectLostSlotIsResent(size_t record_bytes, Duration outage_duration) {
  const double rate_per_second = 10;
  std::optional<Uplink> uplink;
  std::string lost_key;
  TimePoint outage_end_time;
  size_t put_count = 0;
  RunSimulation(1, [&](Simulation&) {
    StreamWriter& writer = uplink.emplace(1e12, false).AddWriter();
    uplink->StartLoad(writer, rate_per_second, 40'000);
    const Lsn& lsn = uplink->StartBulkLoad(writer, 1, record_bytes);
    SleepFor(2s);
    uplink->GetBackend().SetInterceptor([&](const auto& request, auto& behavior) {
      if (lost_key.empty() && request.bytes && request.bytes->size() >= record_bytes) {
        lost_key = request.key;
        outage_end_time = GetTime() + outage_duration;
      }
      if (lost_key.empty()) return;
      if (GetTime() <= outage_end_time) behavior.first_byte_delay = 1h;
      if (request.bytes && request.key == lost_key) ++put_count;
    });
    while (lost_key.empty()) SleepFor(1ms);
    const Lsn previous_lsn = lsn;
    const TimePoint loss_time = GetTime();
    while (lsn == previous_lsn) SleepFor(1ms);
    fmt::print("{:.0f} ms\n", ToMilliseconds(GetTime() - loss_time));
    EXPECT_LT(ToMilliseconds(GetTime() - loss_time), 3000);
    // The lost PUT is not retried after its timeout.
    const size_t confirmed_put_count = put_count;
    EXPECT_LT(uplink->MeasureLatency(10s).p99_ms, 3000);
    EXPECT_EQ(put_count, confirmed_put_count);
  });
}

TEST(LogCongestionTest, LostSlotAboveHedgedSizeIsResent) { ExpectLostSlotIsResent(6'000'000, 0s); }

TEST(LogCongestionTest, LostSlotIsResentAfterShortOutage) {
  ExpectLostSlotIsResent(1'000'000, 700ms);
}

TEST(LogCongestionTest, BacklogOfLargeRecordsRefusesOnlyLargeOnes) {
  RunLogTest(
      [](LogHarness& log) {
        const auto unblocked =
            log.BlockRequests([](const auto& request) { return !!request.bytes; });
        size_t count = 0;
        for (; log.writer->WaitForCapacity(GetTime() + 10ms, nullptr, kMiB); ++count) {
          const LoggedDatabase& database = log.AddDatabase();
          ASSERT_OK(database.appender->AppendRecord(MakeRecord(database.id, 1, kMiB)));
          SleepFor(10ms);
        }
        EXPECT_EQ(count, 8);
        EXPECT_ERROR(log.writer->WaitForCapacity(GetTime() + 1s, nullptr, kMiB),
                     ErrorCode::kOverloaded);
        EXPECT_OK(log.writer->WaitForCapacity(GetTime(), nullptr, kKiB));
        unblocked->SetValue(true);
        EXPECT_OK(log.writer->WaitForCapacity(GetTime() + 1s, nullptr, kMiB));
      },
      {});
}

TEST(LogCongestionTest, OneDatabaseGetsHalfOfTheUnconfirmedBytes) {
  RunLogTest(
      [](LogHarness& log) {
        const LoggedDatabase& large = log.AddDatabase();
        log.BlockWriterSlot(0);
        ASSERT_OK(large.appender->AppendRecord(MakeRecord(large.id, 1, kMiB / 2)));
        EXPECT_ERROR(log.writer->WaitForCapacity(GetTime() + 1s, large.appender.get()),
                     ErrorCode::kOverloaded);
        EXPECT_OK(log.writer->WaitForCapacity(GetTime(), log.AddDatabase().appender.get()));
      },
      {.max_unconfirmed_bytes = kMiB});
}

TEST(LogCongestionTest, OutageOfWritesKeepsTheLeaseAndRefusesNewRecords) {
  RunLogTest(
      [](LogHarness& log) {
        const auto unblocked =
            log.BlockRequests([](const auto& request) { return !!request.bytes; });
        log.AddDatabase().AppendSlots(2500);
        EXPECT_EQ(log.writer->GetNextUnattemptedSlot(), 63);
        EXPECT_TRUE(log.writer->HasLease());
        EXPECT_ERROR(log.writer->WaitForCapacity(GetTime() + 1s), ErrorCode::kUnavailable);
        unblocked->SetValue(true);
        EXPECT_OK(log.writer->WaitForCapacity(GetTime() + 1s));
      },
      {});
}

}  // namespace
}  // namespace wakedb
