#include "tests/store/fleet_workload.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "runtime/simulation/simulation.h"
#include "runtime/sync.h"
#include "store/memory_store.h"
#include "store/partitioned_keys.h"
#include "store/scale_duration.h"

namespace wakedb {
namespace {

using enum StorePriority;

constexpr Duration kRequestTimeout = 10s;
constexpr size_t kBlockBytes = 32 * kKiB;
constexpr size_t kFirstRoundGetCount = 2;

struct QueryClass {
  size_t percent;
  // GET counts of the rounds that follow the manifest and the wake pack.
  std::vector<size_t> rounds;
  LatencySamples FleetResult::* samples = nullptr;
};

const QueryClass& SampleQueryClass(bool only_index_lookups) {
  static const QueryClass kClasses[] = {{30, {1, 1, 1, 1}, &FleetResult::index_lookups},
                                        {30, {1, 1}},
                                        {20, {1, 18, 20}},
                                        {10, {1, 20, 20, 20, 40}, &FleetResult::joins},
                                        {10, {1, 39}}};
  const QueryClass* query_class = kClasses;
  size_t sample = only_index_lookups ? 0 : GenerateRandom() % 100;
  for (; sample >= query_class->percent; ++query_class) sample -= query_class->percent;
  return *query_class;
}

void RecordLatency(LatencySamples& samples, TimePoint start_time, const Status& status) {
  if (status) {
    samples.successes.push_back(GetTime() - start_time);
  } else {
    ++samples.failure_count;
  }
}

Status ReadObject(ObjectStore& store, std::string_view name, const StoreContext& context) {
  const auto range = name == "block" ? std::optional(ByteRange{0, kBlockBytes}) : std::nullopt;
  RETURN_IF_ERROR(
      store.GetObject(fmt::format("{:x}/{}", GenerateRandom() % 16, name), range, context));
  return {};
}

// Blocks whose prefetch is refused are read on demand, one at a time.
Status ReadRounds(ObjectStore& store, const std::vector<size_t>& rounds,
                  const StoreContext& context) {
  for (const size_t get_count : rounds) {
    size_t missing_count = get_count;
    TaskGroup prefetches;
    for (size_t i = 0; get_count > 1 && i < get_count; ++i) {
      prefetches.SpawnTask([&] {
        if (ReadObject(store, "block", {context.deadline, kPrefetch, context.tenant}))
          --missing_count;
      });
    }
    prefetches.JoinAll();
    for (; missing_count > 0; --missing_count) RETURN_IF_ERROR(ReadObject(store, "block", context));
  }
  return {};
}

void WriteObject(ObjectStore& store, StorePriority priority, uint64_t tenant,
                 LatencySamples& samples) {
  const TimePoint start_time = GetTime();
  const std::string key = MakePartitionedKey(GenerateUniqueId().ToString());
  const auto etag = store.PutObject(key, ShareBytes(key), PutCondition::RequireAbsent(),
                                    {start_time + kRequestTimeout, priority, tenant});
  RecordLatency(samples, start_time, etag ? Status() : std::unexpected(etag.error()));
}

void RunWake(ObjectStore& store, const FleetWorkload& workload, FleetResult& result) {
  const TimePoint start_time = GetTime();
  const StoreContext context{start_time + kRequestTimeout, kQuery, GenerateRandom()};
  TaskGroup writes;
  writes.SpawnTask([&] { WriteObject(store, kQuery, context.tenant, result.claims); });
  writes.SpawnTask([&] {
    for (int i = 0; i < 2; ++i) WriteObject(store, kFlush, context.tenant, result.flushes);
  });

  const QueryClass& query_class = SampleQueryClass(workload.only_index_lookups);
  Status status = RunConcurrently(kFirstRoundGetCount, kFirstRoundGetCount, [&](size_t index) {
    return ReadObject(store, index == 0 ? "manifest" : "pack", context);
  });
  RecordLatency(result.first_rounds, start_time, status);
  if (status) status = ReadRounds(store, query_class.rounds, context);
  RecordLatency(result.wakes, start_time, status);
  if (query_class.samples) RecordLatency(result.*query_class.samples, start_time, status);
  if (!status) return RecordLatency(result.refusals, start_time, {});
  const size_t get_count =
      std::reduce(query_class.rounds.begin(), query_class.rounds.end(), kFirstRoundGetCount);
  result.useful_gets_per_second += get_count / ToSeconds(workload.duration);
}

// Starts `handler` at Poisson-distributed times, and waits for every call.
void GenerateArrivals(double rate_per_second, Duration duration,
                      const std::function<void()>& handler) {
  TaskGroup calls;
  for (const TimePoint end_time = GetTime() + duration;
       rate_per_second > 0 && GetTime() < end_time;) {
    calls.SpawnTask([&] { handler(); });
    SleepFor(ScaleDuration(1s, -std::log((GenerateRandom() | 1) * 0x1p-64) / rate_per_second));
  }
}

std::shared_ptr<MemoryStore> CreatePopulatedBucket() {
  auto bucket = CreateMemoryStore();
  for (const auto& [name, size] :
       {std::pair{"manifest", kKiB}, {"pack", 512 * kKiB}, {"block", kBlockBytes}}) {
    const SharedBytes bytes = ShareBytes(std::string(size, 'x'));
    for (int partition = 0; partition < 16; ++partition) {
      WAKEDB_CHECK(
          bucket->PutObject(fmt::format("{:x}/{}", partition, name), bytes, {}, {kNoDeadline}));
    }
  }
  return bucket;
}

}  // namespace

double LatencySamples::GetQuantileMs(double quantile) const {
  if (successes.empty()) return std::nan("");
  std::vector<Duration> sorted = successes;
  std::ranges::sort(sorted);
  return ToMilliseconds(sorted[static_cast<size_t>(quantile * (sorted.size() - 1))]);
}

FleetResult RunFleetWorkload(const FleetWorkload& workload) {
  FleetResult result;
  RunSimulation(workload.seed, [&](Simulation&) {
    const auto bucket = CreatePopulatedBucket();
    const uint64_t initial_put_count = bucket->GetStatistics().put_count;
    bucket->SetProfile(workload.profile);
    std::vector<std::shared_ptr<ObjectStore>> nodes(workload.node_count);
    for (auto& node : nodes) node = CreateScheduledStore(bucket, workload.scheduler);
    const auto pick_node = [&]() -> ObjectStore& {
      return *nodes[GenerateRandom() % nodes.size()];
    };

    TaskGroup commits;
    commits.SpawnTask([&] {
      GenerateArrivals(workload.commits_per_second, workload.duration,
                       [&] { WriteObject(pick_node(), kCommit, 0, result.commits); });
    });
    GenerateArrivals(workload.wakes_per_second, workload.duration,
                     [&] { RunWake(pick_node(), workload, result); });
    commits.JoinAll();

    const StoreStatistics statistics = bucket->GetStatistics();
    const double seconds = ToSeconds(workload.duration);
    result.gets_per_second = statistics.get_count / seconds;
    result.get_bytes_per_second = statistics.get_bytes / seconds;
    result.puts_per_second = (statistics.put_count - initial_put_count) / seconds;
  });
  return result;
}

}  // namespace wakedb
