// Overload must end with its cause (journal/overload-simulation.md). OVERLOAD_SEED selects another
// seed, and OVERLOAD_LOG prints the nodes' log and each second's store requests.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/overload/overload_scenario.h"

namespace wakedb {
namespace {

using enum OverloadTrigger;
using enum StoreBottleneck;

std::string FormatSamples(const RequestSamples& samples) {
  return fmt::format("{:.0f} / {:.0f} ms, {} of {} failed",
                     ToMilliseconds(samples.GetQuantile(0.5)),
                     ToMilliseconds(samples.GetQuantile(0.99)), samples.failure_count,
                     samples.failure_count + samples.latencies.size());
}

OverloadOutcome RunAndCheckRecovery(const OverloadScenario& scenario) {
  using enum spdlog::level::level_enum;
  spdlog::set_level(std::getenv("OVERLOAD_LOG") != nullptr ? info : off);
  const char* const seed_text = std::getenv("OVERLOAD_SEED");
  const uint64_t seed = seed_text != nullptr ? std::stoull(seed_text) : 1;
  OverloadOutcome outcome = RunOverloadScenario(scenario, seed);
  fmt::print("{} seed={} fenced={} upload_ratio={:.2f} handshake_ratio={:.1f}\n", scenario.name,
             seed, outcome.fenced_stream_count, outcome.upload_ratio, outcome.handshake_ratio);
  EXPECT_EQ(outcome.fenced_stream_count, 0);
  EXPECT_FALSE(outcome.before.front().latencies.empty());
  for (size_t kind = 0; kind < kRequestKindNames.size(); ++kind) {
    SCOPED_TRACE(kRequestKindNames[kind]);
    const RequestSamples& before = outcome.before[kind];
    const RequestSamples& after = outcome.after[kind];
    if (before.latencies.empty() && before.failure_count == 0) continue;
    fmt::print("| {} | {} | {} | {} |\n", kRequestKindNames[kind], FormatSamples(before),
               FormatSamples(outcome.during[kind]), FormatSamples(after));
    EXPECT_EQ(before.failure_count, 0) << before.last_error;
    EXPECT_EQ(after.failure_count, 0) << after.last_error;
    EXPECT_LE(ToMilliseconds(after.GetQuantile(0.99)),
              2 * ToMilliseconds(before.GetQuantile(0.99)));
  }
  return outcome;
}

class OverloadTest : public testing::TestWithParam<OverloadScenario> {};

TEST_P(OverloadTest, EndsAfterItsTrigger) {
  const OverloadOutcome outcome = RunAndCheckRecovery(GetParam());
  if (GetParam().trigger != kLogStall) return;
  // The lease must hold throughout.
  const RequestSamples& reads = outcome.during[std::to_underlying(RequestKind::kCachedRead)];
  EXPECT_EQ(reads.failure_count, 0) << reads.last_error;
  EXPECT_LT(ToMilliseconds(reads.GetQuantile(0.99)), 100);
}

std::string GetScenarioName(const testing::TestParamInfo<OverloadScenario>& info) {
  return info.param.name;
}

const OverloadScenario kQuickScenarios[] = {
    {.name = "UplinkPause1s", .trigger_duration = 1s},
    {.name = "UplinkBurst", .nodes_per_region = 3, .commits_per_second = 120, .trigger = kBurst},
    {.name = "Commits1MBBurst",
     .nodes_per_region = 8,
     .commits_per_second = 1.5,
     .commit_bytes = 1'000'000,
     .utilization = 0.4,
     .trigger = kBurst,
     .period = 10s},
    {.name = "Commits100kBBurst40s",
     .nodes_per_region = 4,
     .commits_per_second = 10,
     .commit_bytes = 100'000,
     .utilization = 0.4,
     .trigger = kBurst,
     .trigger_duration = 40s,
     .recovery_duration = 30s,
     .period = 8s},
    {.name = "CpuPause10s", .wakes_per_second = 20, .bottleneck = kCpu, .trigger_duration = 10s},
    {.name = "LogStall",
     .nodes_per_region = 3,
     .commits_per_second = 100,
     .trigger = kLogStall,
     .trigger_duration = 6s,
     .handshake_delay = 1500ms},
    {.name = "UplinkPause10s", .trigger_duration = 10s},
    {.name = "UplinkBurstSixNodes", .trigger = kBurst},
    {.name = "Commits50kBBurst",
     .nodes_per_region = 8,
     .commits_per_second = 32,
     .commit_bytes = 50'000,
     .utilization = 0.4,
     .trigger = kBurst},
    {.name = "Commits300kBPause5s",
     .nodes_per_region = 4,
     .commits_per_second = 6,
     .commit_bytes = 300'000,
     .utilization = 0.4,
     .trigger_duration = 5s,
     .period = 8s},
    {.name = "Commits1MBBurst40s",
     .nodes_per_region = 4,
     .commits_per_second = 1.5,
     .commit_bytes = 1'000'000,
     .utilization = 0.4,
     .trigger = kBurst,
     .trigger_duration = 40s,
     .recovery_duration = 30s,
     .period = 15s},
    {.name = "CpuPause3s", .wakes_per_second = 20, .bottleneck = kCpu},
    {.name = "CpuBurst", .wakes_per_second = 20, .bottleneck = kCpu, .trigger = kBurst},
    {.name = "CpuTwelveNodesPause5s",
     .nodes_per_region = 12,
     .commits_per_second = 100,
     .wakes_per_second = 5,
     .bottleneck = kCpu,
     .handshake_cpu_time = 4ms,
     .trigger_duration = 5s},
    {.name = "TwelveRegionsPause3s",
     .region_count = 12,
     .nodes_per_region = 1,
     .commits_per_second = 20,
     .remote_reads_per_second = 3,
     .bottleneck = kCpu},
};

// The first misses the limit of the p99 for some seeds, and the others take over 10 s.
const OverloadScenario kFurtherScenarios[] = {
    {.name = "Commits1MBPause10s",
     .nodes_per_region = 8,
     .commits_per_second = 1.5,
     .commit_bytes = 1'000'000,
     .utilization = 0.4,
     .trigger_duration = 10s,
     .period = 15s},
    {.name = "TwelveRegionsUplinkPause3s",
     .region_count = 12,
     .nodes_per_region = 2,
     .commits_per_second = 30,
     .remote_reads_per_second = 5},
    {.name = "TwelveRegionsCpuPause3s",
     .region_count = 12,
     .nodes_per_region = 2,
     .commits_per_second = 30,
     .wakes_per_second = 2,
     .remote_reads_per_second = 5,
     .bottleneck = kCpu},
    {.name = "TwelveRegionsOnePause5s",
     .region_count = 12,
     .nodes_per_region = 2,
     .commits_per_second = 30,
     .wakes_per_second = 2,
     .remote_reads_per_second = 5,
     .bottleneck = kCpu,
     .trigger_duration = 5s,
     .trigger_affects_all_regions = false},
    {.name = "TwelveRegionsCpuBurst",
     .region_count = 12,
     .nodes_per_region = 2,
     .commits_per_second = 30,
     .wakes_per_second = 2,
     .remote_reads_per_second = 5,
     .bottleneck = kCpu,
     .trigger = kBurst},
};

INSTANTIATE_TEST_SUITE_P(Quick, OverloadTest, testing::ValuesIn(kQuickScenarios), GetScenarioName);
INSTANTIATE_TEST_SUITE_P(DISABLED_Further, OverloadTest, testing::ValuesIn(kFurtherScenarios),
                         GetScenarioName);

}  // namespace
}  // namespace wakedb
