#include "bench/scenarios/wake_report.h"

#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "bench/scenarios/wake_plan.h"

namespace wakedb::bench {
namespace {

constexpr size_t kRooflineSampleCount = 400'000;
constexpr size_t kMaxLoggedWakes = 10;

struct WakeGroup {
  Measurements measurements;
  Histogram roofline;
  double minimal_round_count = 0;
};

// A cold wake reads at least its manifest. If forks shared a cache or a request, the store would
// count fewer GETs than the wakes report.
void CheckWakesWereCold(const WakeStormResult& result, Report& report) {
  double reported_gets = 0;
  size_t warm_count = 0;
  for (const Wake& wake : result.wakes) {
    reported_gets += wake.outcome.timing.get_count;
    if (wake.outcome.status && wake.outcome.timing.get_count == 0 &&
        ++warm_count <= kMaxLoggedWakes) {
      spdlog::error("wake_without_a_get variant={} retries={} latency_ms={:.0f}",
                    kWakeVariants[wake.variant_index].name, wake.outcome.retry_count,
                    ToMilliseconds(wake.outcome.latency));
    }
  }
  const bool were_cold = warm_count == 0 && result.store.get_count >= reported_gets;
  report.sections["cold_check"] = {
      {"wakes_without_a_get", warm_count},
      {"gets_reported_by_wakes", reported_gets},
      {"gets_counted_by_store", result.store.get_count},
      {"gets_expected_without_wakes", result.other_gets_per_second * result.seconds},
      {"cold", were_cold}};
  if (!were_cold) report.violations.emplace_back("the wakes were not cold: see cold_check");
}

// Adds a row for each window, named by its start in seconds.
void ReportTimeline(const WakeStormResult& result, Report& report) {
  // By class, then in total.
  std::map<size_t, std::array<Measurements, kWakeClassCount + 1>> windows;
  for (const Wake& wake : result.wakes) {
    auto& window = windows[wake.window_index];
    window[kWakeVariants[wake.variant_index].class_index].RecordOutcome(wake.outcome);
    window.back().RecordOutcome(wake.outcome);
  }
  for (const auto& [window_index, window] : windows) {
    const double start_seconds = window_index * result.window_seconds;
    Json& row = report.sections["timeline"][fmt::format("{:g}", start_seconds)];
    row["count"] = window.back().latency.GetCount();
    for (size_t index = 0; index < window.size(); ++index) {
      const std::string name = index < kWakeClassCount ? fmt::format("W{}", index + 1) : "all";
      row[name + "_p50"] = GetQuantileMs(window[index].latency, 0.5);
      row[name + "_p99"] = GetQuantileMs(window[index].latency, 0.99);
    }
  }
}

}  // namespace

Status ReportWakeStorm(const WakeStormResult& result, ScenarioContext& context) {
  ASSIGN_OR_RETURN(const auto profile, StoreProfile::CreateFromName(context.profile));
  std::array<MinimalRounds, kWakeVariants.size()> minimal_rounds;
  std::ranges::transform(kWakeVariants, minimal_rounds.begin(), [&](const WakeVariant& variant) {
    return MinimalRounds::CountForVariant(context.dataset, variant);
  });

  // By variant, by class and in total.
  std::map<std::string, WakeGroup> groups;
  int64_t sample_index = 0;
  for (const Wake& wake : result.wakes) {
    const WakeVariant& variant = kWakeVariants[wake.variant_index];
    const MinimalRounds& rounds = minimal_rounds[wake.variant_index];
    const std::set<std::string> names = {variant.name, fmt::format("W{}", variant.class_index + 1),
                                         "all"};
    for (const std::string& name : names) {
      WakeGroup& group = groups[name];
      group.measurements.RecordOutcome(wake.outcome);
      group.minimal_round_count += rounds.get_count + rounds.put_count;
      for (size_t sample = 0; sample <= kRooflineSampleCount / result.wakes.size(); ++sample) {
        group.roofline.RecordValue(rounds.SampleLatency(*profile, sample_index++).count());
      }
    }
  }

  Report& report = context.report;
  Json headline;
  for (const auto& [name, group] : groups) {
    const Measurements& measurements = group.measurements;
    const uint64_t count = measurements.latency.GetCount();
    report.AddMeasurements(name, measurements);
    headline[name] = {{"rounds", measurements.timing.round_count / count},
                      {"minimal_rounds", group.minimal_round_count / count},
                      {"roofline_p50_ms", GetQuantileMs(group.roofline, 0.5)},
                      {"roofline_p99_ms", GetQuantileMs(group.roofline, 0.99)},
                      {"p50_ms", GetQuantileMs(measurements.latency, 0.5)},
                      {"p99_ms", GetQuantileMs(measurements.latency, 0.99)}};
  }
  report.AddStoreCounters("per_second", result.store, result.seconds);
  report.AddStoreCounters("per_wake", result.store, result.wakes.size());
  if (!result.is_cached) CheckWakesWereCold(result, report);
  ReportTimeline(result, report);
  report.sections["headline"] = headline;
  return {};
}

}  // namespace wakedb::bench
