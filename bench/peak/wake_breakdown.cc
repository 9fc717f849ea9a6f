#include "bench/peak/wake_breakdown.h"

#include <algorithm>
#include <map>
#include <span>

namespace wakedb::bench {
namespace {

constexpr size_t kMaxGroupCount = 20;

struct QuantileRange {
  const char* name;
  size_t start_permille;
  size_t end_permille;
};

constexpr QuantileRange kRanges[] = {{"p45_to_p55", 450, 550},
                                     {"up_to_p90", 0, 900},
                                     {"p90_to_p99", 900, 990},
                                     {"p985_to_p995", 985, 995},
                                     {"from_p99", 990, 1000}};

std::span<const WakeSample> SelectRange(std::span<const WakeSample> sorted_samples,
                                        const QuantileRange& range) {
  return sorted_samples.first(sorted_samples.size() * range.end_permille / 1000)
      .subspan(sorted_samples.size() * range.start_permille / 1000);
}

Json DescribeMeans(std::span<const WakeSample> samples) {
  Json row;
  for (const WakeSample& sample : samples) {
    const ServerTiming& timing = sample.timing;
    const double attributed_ms =
        timing.wake_ms + timing.pages_ms + timing.commit_ms + timing.cpu_ms;
    for (const auto& [column, value] : std::initializer_list<std::pair<const char*, double>>{
             {"ms", sample.latency_ms},
             {"generator", sample.lateness_ms},
             {"network_and_retries", sample.latency_ms - sample.lateness_ms - timing.total_ms},
             {"open", timing.wake_ms},
             {"pages", timing.pages_ms},
             {"cpu", timing.cpu_ms},
             {"commit", timing.commit_ms},
             {"other_in_node", timing.total_ms - attributed_ms},
             {"rounds", timing.round_count},
             {"retried_percent", sample.retry_count > 0 ? 100 : 0}}) {
      Json& mean = row[column];
      mean = (mean.is_null() ? 0 : mean.get<double>()) + value / samples.size();
    }
  }
  return row;
}

std::map<std::string, size_t> CountGroups(std::span<const WakeSample> samples) {
  std::map<std::string, size_t> counts;
  for (const WakeSample& sample : samples) {
    for (const std::string& group : sample.groups) ++counts[group];
  }
  return counts;
}

}  // namespace

void AddWakeBreakdown(std::vector<WakeSample> samples, Report& report) {
  std::ranges::sort(samples, {}, &WakeSample::latency_ms);
  for (const QuantileRange& range : kRanges) {
    if (const std::span selected = SelectRange(samples, range); !selected.empty())
      report.sections["wake_time"][range.name] = DescribeMeans(selected);
  }
  const std::span slowest = SelectRange(samples, std::end(kRanges)[-1]);
  const std::map<std::string, size_t> total_counts = CountGroups(samples);
  std::multimap<size_t, std::string, std::greater<>> groups_by_count;
  for (const auto& [group, count] : CountGroups(slowest)) groups_by_count.emplace(count, group);
  for (const auto& [count, group] : groups_by_count) {
    Json& table = report.sections["slowest_wakes"];
    if (table.size() == kMaxGroupCount) break;
    table[group] = {{"percent_of_slowest", 100.0 * count / slowest.size()},
                    {"percent_of_all", 100.0 * total_counts.at(group) / samples.size()}};
  }
}

}  // namespace wakedb::bench
