// Measures group commit and recovery in the simulation, and prints the tables of
// journal/group-commit.md and journal/takeover.md. Latencies are virtual and exclude CPU time.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <random>

#include "log/stream_recovery.h"
#include "log/stream_writer.h"
#include "runtime/simulation/simulation.h"
#include "store/memory_store.h"
#include "store/scheduled_store.h"

namespace wakedb {
namespace {

constexpr size_t kPayloadBytes = 1200;
// More than fit in a segment, so that no payload repeats within one.
constexpr size_t kPayloadCount = 1024;
const Duration kRunDuration = 3000 * StreamOptions().batch_interval;

struct Scenario {
  const char* profile = "standard";
  size_t database_count = 500;
  double commits_per_second = 1700;
  Duration duration = 180s;
  StreamOptions options;
  bool hedge_requests = true;
  bool stream_per_database = false;
};

double GetPercentile(std::vector<double>& samples, double fraction) {
  std::ranges::sort(samples);
  return samples[static_cast<size_t>(fraction * (samples.size() - 1))];
}

// Appends incompressible records with Poisson arrivals to databases drawn from Zipf(1).
struct LoadGenerator {
  struct Database {
    std::shared_ptr<LogAppender> appender;
    Lsn confirmed_lsn = 0;
    std::deque<TimePoint> append_times;
  };

  explicit LoadGenerator(const Scenario& scenario)
      : scenario(scenario),
        backend(CreateMemoryStore(scenario.profile)),
        store(CreateScheduledStore(backend, {.hedge_requests = scenario.hedge_requests})),
        writer(CreateStream(*store, scenario.options, GetTime() + 60s).value()),
        databases(scenario.database_count) {
    for (Database& database : databases) {
      if (scenario.stream_per_database && &database != &databases.front()) {
        writer = CreateStream(*store, scenario.options, GetTime() + 60s).value();
      }
      database.appender = writer->CreateAppender([this, &database](Lsn lsn) {
        for (; database.confirmed_lsn < lsn; ++database.confirmed_lsn) {
          latencies_ms.push_back(ToMilliseconds(GetTime() - database.append_times.front()));
          database.append_times.pop_front();
        }
      });
    }
  }

  // Returns early if the stream stops.
  void AppendRecords(Duration duration) {
    std::mt19937_64 random(GenerateRandom());
    std::discrete_distribution<size_t> draw_index(databases.size(), 0.5, databases.size() + 0.5,
                                                  [](double rank) { return 1 / rank; });
    std::exponential_distribution<double> draw_interval_ns(scenario.commits_per_second / 1e9);
    std::string random_bytes(kPayloadCount * kPayloadBytes, 0);
    std::ranges::generate(random_bytes, std::ref(random));
    size_t offset = 0;
    const TimePoint end_time = GetTime() + duration;
    for (TimePoint time = GetTime(); time < end_time;) {
      SleepUntil(time += Duration(static_cast<int64_t>(draw_interval_ns(random))));
      const size_t index = draw_index(random);
      Database& database = databases[index];
      database.append_times.push_back(time);
      offset = (offset + kPayloadBytes) % random_bytes.size();
      const std::string payload = random_bytes.substr(offset, kPayloadBytes);
      const CommitInfo commit{database.confirmed_lsn + database.append_times.size()};
      const LogRecord record{.database_id = {1, index}, .commit = commit, .payload = payload};
      if (!database.appender->AppendRecord(std::make_shared<LogRecord>(record))) return;
    }
  }

  Scenario scenario;
  std::shared_ptr<MemoryStore> backend;
  std::shared_ptr<ObjectStore> store;
  std::shared_ptr<StreamWriter> writer;
  std::vector<Database> databases;
  std::vector<double> latencies_ms;
};

void MeasureCommits(const Scenario& scenario) {
  RunSimulation(1, [&](Simulation&) {
    LoadGenerator load(scenario);
    for (const auto& database : load.databases) database.appender->ReleaseRecords(UINT64_MAX);
    load.AppendRecords(scenario.duration);
    SleepFor(10s);
    fmt::print("| {} | {} | {} | {} | {} | {} | {} | {:.1f} | {:.1f} | {:.0f} | {:.1f} |\n",
               scenario.profile, scenario.database_count,
               ToMilliseconds(scenario.options.batch_interval), scenario.options.window,
               scenario.options.max_repeated_bytes / kKiB,
               scenario.options.acknowledge_in_stream_order ? "stream" : "database",
               scenario.hedge_requests ? "yes" : "no", GetPercentile(load.latencies_ms, 0.5),
               GetPercentile(load.latencies_ms, 0.99),
               load.backend->GetStatistics().put_count / ToSeconds(scenario.duration),
               load.backend->GetStatistics().put_bytes / 1e6 / ToSeconds(scenario.duration));
  });
}

// Changes one parameter of `baseline` at a time.
void MeasureVariants(const Scenario& baseline) {
  const auto measure_variant = [&](const auto& change) {
    Scenario scenario = baseline;
    change(scenario);
    MeasureCommits(scenario);
  };
  for (const Duration interval : {4ms, 8ms, 10ms, 12ms, 14ms, 16ms, 24ms}) {
    measure_variant([&](Scenario& scenario) {
      scenario.options.batch_interval = scenario.options.min_batch_interval = interval;
    });
  }
  for (const size_t kibibytes : {0, 64, 256, 512, 1024}) {
    measure_variant(
        [&](Scenario& scenario) { scenario.options.max_repeated_bytes = kibibytes * kKiB; });
  }
  for (const uint32_t window : {4, 16, 32, 256}) {
    measure_variant([&](Scenario& scenario) { scenario.options.window = window; });
  }
  measure_variant([](Scenario& scenario) { scenario.options.acknowledge_in_stream_order = true; });
  measure_variant([](Scenario& scenario) { scenario.hedge_requests = false; });
}

// Counts requests only while the load runs. Trim marks and lease probes are included.
void MeasureStreamLayout(const Scenario& scenario) {
  RunSimulation(1, [&](Simulation&) {
    LoadGenerator load(scenario);
    for (const auto& database : load.databases) database.appender->ReleaseRecords(UINT64_MAX);
    const auto start = load.backend->GetStatistics();
    load.AppendRecords(scenario.duration);
    const auto end = load.backend->GetStatistics();
    SleepFor(5s);
    const double put_rate = (end.put_count - start.put_count) / ToSeconds(scenario.duration);
    const double get_rate = (end.get_count - start.get_count) / ToSeconds(scenario.duration);
    fmt::print("| {} | {:.1f} | {:.1f} | {:.0f} | {:.0f} | {:.2f} |\n",
               scenario.stream_per_database ? "per database" : "shared",
               GetPercentile(load.latencies_ms, 0.5), GetPercentile(load.latencies_ms, 0.99),
               put_rate, get_rate, (5 * put_rate + 0.4 * get_rate) * 3600 / 1e6);
  });
}

void MeasureRecovery(const char* profile, bool is_writer_active) {
  std::vector<double> seal_seconds;
  std::vector<double> collect_seconds;
  for (uint64_t seed = 0; seed < 15; ++seed) {
    RunSimulation(seed, [&](Simulation&) {
      LoadGenerator load({.profile = profile, .database_count = 1000});
      load.AppendRecords(kRunDuration);
      if (is_writer_active) SpawnFiber([&] { load.AppendRecords(kRunDuration); });
      const auto store = CreateScheduledStore(load.backend);
      const TimePoint start_time = GetTime();
      const auto stream = SealStream(*store, load.writer->GetId(), start_time + 60s).value();
      seal_seconds.push_back(ToSeconds(GetTime() - start_time));

      const auto collect_start_time = std::chrono::steady_clock::now();
      for (size_t index = 0; index < load.databases.size(); ++index) {
        WAKEDB_CHECK(
            stream->CollectCommittedRecords({1, index}, 0, 0, 0, kNoDeadline).value().size() >=
            load.databases[index].confirmed_lsn);
      }
      collect_seconds.push_back(ToSeconds(std::chrono::steady_clock::now() - collect_start_time));
    });
  }
  fmt::print("| {} | {} | {:.2f} | {:.2f} | {:.3f} |\n", profile,
             is_writer_active ? "writing" : "idle", GetPercentile(seal_seconds, 0.5),
             GetPercentile(seal_seconds, 1), GetPercentile(collect_seconds, 0.5));
}

void MeasureScan(const Scenario& scenario) {
  RunSimulation(1, [&](Simulation&) {
    LoadGenerator load(scenario);
    load.AppendRecords(kRunDuration);
    const auto start = load.backend->GetStatistics();
    const TimePoint start_time = GetTime();
    WAKEDB_CHECK(ScanStream(*load.store, load.writer->GetId(), start_time + 60s));
    const auto end = load.backend->GetStatistics();
    fmt::print("| {} | {:.0f} | {:.0f} | {} | {:.2f} |\n",
               scenario.options.max_repeated_bytes / kKiB, start.put_bytes / 1e6,
               (end.get_bytes - start.get_bytes) / 1e6, end.get_count - start.get_count,
               ToSeconds(GetTime() - start_time));
  });
}

}  // namespace
}  // namespace wakedb

int main(int argc, char** argv) {
  spdlog::set_level(spdlog::level::err);
  setlinebuf(stdout);
  const std::string_view mode = argc == 3 ? argv[1] : "";
  if ((mode != "zipfian" && mode != "single" && mode != "streams" && mode != "recovery") ||
      !wakedb::StoreProfile::CreateFromName(argv[2])) {
    fmt::print(stderr, "usage: log_benchmark zipfian|single|streams|recovery STORE_PROFILE\n");
    return 2;
  }
  if (mode == "streams") {
    fmt::print("| Streams | p50 ms | p99 ms | PUT/s | GET/s | Dollars per hour |\n");
    for (const bool is_separate : {false, true}) {
      wakedb::MeasureStreamLayout({.profile = argv[2],
                                   .duration = std::chrono::seconds(60),
                                   .stream_per_database = is_separate});
    }
    return 0;
  }
  if (mode == "recovery") {
    fmt::print("| Profile | Writer | Seal median s | Seal max s | Collect all, real s |\n");
    for (const bool is_active : {false, true}) wakedb::MeasureRecovery(argv[2], is_active);
    fmt::print("| Repeated KiB | Written MB | Scanned MB | GETs | Scan s |\n");
    wakedb::MeasureScan({.profile = argv[2], .options = {.max_repeated_bytes = 0}});
    wakedb::MeasureScan({.profile = argv[2]});
    return 0;
  }
  fmt::print(
      "| Profile | Databases | Interval ms | W | Repeated KiB | Order | Hedging | p50 ms | p99 ms "
      "| PUT/s | MB/s |\n");
  wakedb::MeasureVariants(mode == "single"
                              ? wakedb::Scenario{argv[2], 1, 10000, std::chrono::seconds(30)}
                              : wakedb::Scenario{argv[2]});
}
