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
constexpr size_t kPackBytes = 512 * kKiB;
// In addition to the hot key, whose index is 0.
constexpr size_t kKeysPerName = 1024;
constexpr uint64_t kHotTenantBit = 1;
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

std::string MakeKey(std::string_view name, size_t key_index) {
  return AddPartitionPrefix(key_index % kPartitionCount, fmt::format("{}{}", name, key_index));
}

Status ReadObject(ObjectStore& store, std::string_view name, const StoreContext& context,
                  bool reads_few_objects = false) {
  std::optional<ByteRange> range;
  if (name != "manifest") range = {0, name == "pack" ? kPackBytes : kBlockBytes};
  const bool is_hot = name == "block" && (context.tenant & kHotTenantBit) != 0;
  size_t key_index = is_hot ? 0 : 1 + GenerateRandom() % kKeysPerName;
  if (reads_few_objects) {
    constexpr std::array kPartitions = {0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2,  3,  3,  3, 4,
                                        4, 4, 5, 5, 6, 6, 7, 7, 8, 8, 9, 10, 11, 12, 13};
    const size_t object_index = key_index % kPartitions.size();
    key_index = object_index * kPartitionCount + kPartitions[object_index];
  }
  RETURN_IF_ERROR(store.GetObject(MakeKey(name, key_index), range, context));
  return {};
}

// Blocks whose prefetch is refused are read on demand, one at a time.
Status ReadRounds(ObjectStore& store, const std::vector<size_t>& rounds,
                  const StoreContext& context, bool reads_few_objects) {
  const StoreContext prefetch_context{context.deadline, reads_few_objects ? kQuery : kPrefetch,
                                      context.tenant};
  for (size_t get_count : rounds) {
    if (reads_few_objects && get_count > 1) get_count *= 3;
    size_t missing_count = get_count;
    TaskGroup prefetches;
    for (size_t i = 0; get_count > 1 && i < get_count; ++i) {
      prefetches.SpawnTask([&] {
        if (ReadObject(store, "block", prefetch_context, reads_few_objects)) --missing_count;
      });
    }
    prefetches.JoinAll();
    for (; missing_count > 0; --missing_count)
      RETURN_IF_ERROR(ReadObject(store, "block", context, reads_few_objects));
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

void RunWake(ObjectStore& store, const FleetWorkload& workload, FleetResult& result,
             bool is_hot = false) {
  const TimePoint start_time = GetTime();
  if (store.IsOverloaded()) {
    ++result.wakes.failure_count;
    return RecordLatency(result.refusals, start_time, {});
  }
  const uint64_t tenant = (GenerateRandom() & ~kHotTenantBit) | (is_hot ? kHotTenantBit : 0);
  const StoreContext context{start_time + kRequestTimeout, kQuery, tenant};
  TaskGroup writes;
  writes.SpawnTask([&] { WriteObject(store, kQuery, 0, result.claims); });
  writes.SpawnTask([&] {
    for (int i = 0; i < 2; ++i) WriteObject(store, kFlush, context.tenant, result.flushes);
  });

  const QueryClass& query_class = SampleQueryClass(workload.only_index_lookups);
  Status status = RunConcurrently(kFirstRoundGetCount, kFirstRoundGetCount, [&](size_t index) {
    return ReadObject(store, index == 0 ? "manifest" : "pack", {context.deadline});
  });
  RecordLatency(result.first_rounds, start_time, status);
  if (status) status = ReadRounds(store, query_class.rounds, context, workload.reads_few_objects);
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
       {std::pair{"manifest", kKiB}, {"pack", kPackBytes}, {"block", kBlockBytes}}) {
    const SharedBytes bytes = ShareBytes(std::string(size, 'x'));
    for (size_t key_index = 0; key_index <= kKeysPerName; ++key_index) {
      WAKEDB_CHECK(bucket->PutObject(MakeKey(name, key_index), bytes, {}, {kNoDeadline}));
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
    bucket->SetProfile(workload.initial_profile.value_or(workload.profile));
    std::vector<std::shared_ptr<ObjectStore>> nodes(workload.node_count, bucket);
    std::shared_ptr<ObjectStore> link;
    for (auto& node : nodes) {
      if (workload.link && !(link && workload.shares_link))
        link = CreateLinkLimitedStore(node, *workload.link, result.timeout_count);
      node = CreateScheduledStore(link ? link : node, workload.scheduler);
    }
    const auto pick_node = [&]() -> ObjectStore& {
      return *nodes[GenerateRandom() % nodes.size()];
    };

    FleetResult initial_result;
    if (workload.warm_up_wakes_per_second > 0) {
      GenerateArrivals(workload.warm_up_wakes_per_second, 5s,
                       [&] { RunWake(pick_node(), workload, initial_result); });
    }
    FleetResult hot_result;
    TaskGroup loads;
    loads.SpawnTask([&] {
      GenerateArrivals(workload.initial_wakes_per_second, workload.initial_duration,
                       [&] { RunWake(pick_node(), workload, initial_result); });
    });
    SleepFor(workload.initial_duration);
    bucket->SetProfile(workload.profile);
    const StoreStatistics initial = bucket->GetStatistics();
    loads.SpawnTask([&] {
      GenerateArrivals(workload.commits_per_second, workload.duration,
                       [&] { WriteObject(pick_node(), kCommit, 0, result.commits); });
    });
    loads.SpawnTask([&] {
      GenerateArrivals(workload.hot_wakes_per_second, workload.duration,
                       [&] { RunWake(pick_node(), workload, hot_result, /*is_hot=*/true); });
    });
    GenerateArrivals(workload.wakes_per_second, workload.duration,
                     [&] { RunWake(pick_node(), workload, result); });
    loads.JoinAll();

    const StoreStatistics statistics = bucket->GetStatistics();
    const double seconds = ToSeconds(workload.duration);
    result.hot_wakes = std::move(hot_result.wakes);
    result.gets_per_second = (statistics.get_count - initial.get_count) / seconds;
    result.get_bytes_per_second = (statistics.get_bytes - initial.get_bytes) / seconds;
    result.puts_per_second = (statistics.put_count - initial.put_count) / seconds;
  });
  return result;
}

}  // namespace wakedb
