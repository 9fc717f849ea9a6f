#include "bench/peak/peak_report.h"

#include <numeric>

#include "bench/scenarios/wake_plan.h"

namespace wakedb::bench {
namespace {

using enum PeakClass;

constexpr const char* kStoreFields[] = {"get_count",  "put_count", "copy_count", "delete_count",
                                        "list_count", "get_bytes", "put_bytes",  "throttled_count"};

// Merges the first `count` classes.
Measurements MergeClasses(const PeakWindow& window, size_t count) {
  Measurements total;
  for (size_t index = 0; index < count; ++index) total.MergeFrom(window.classes[index]);
  return total;
}

// Returns the rate of each of kStoreFields by object kind, and for "all".
Json ComputeStoreRates(const ClusterSample& start, const ClusterSample& end, double seconds) {
  Json rates;
  const auto add_counters = [&](const std::string& kind, const Json& counters, double factor) {
    for (const char* field : kStoreFields) {
      Json& rate = rates[kind][field];
      rate = (rate.is_null() ? 0 : rate.get<double>()) + counters.value(field, 0.0) * factor;
    }
  };
  add_counters("all", Json::object(), 0);
  for (const auto& [sample, sign] : {std::pair(&end, 1), std::pair(&start, -1)}) {
    for (size_t index = 0; index < sample->store_statistics.size(); ++index) {
      // The store has not answered a sample yet.
      if (start.store_statistics[index].empty()) continue;
      const Json statistics = Json::parse(sample->store_statistics[index]);
      add_counters("all", statistics, sign);
      for (const auto& [kind, counters] : statistics.at("kinds").items())
        add_counters(kind, counters, sign);
    }
  }
  for (Json& row : rates) {
    for (Json& rate : row) rate = rate.get<double>() / seconds;
  }
  return rates;
}

double ComputeStoreCores(const ClusterSample& start, const ClusterSample& end, double seconds) {
  double cpu_seconds = 0;
  for (size_t index = 0; index < start.store_statistics.size(); ++index) {
    if (start.store_statistics[index].empty()) continue;
    cpu_seconds += Json::parse(end.store_statistics[index]).value("cpu_seconds", 0.0) -
                   Json::parse(start.store_statistics[index]).value("cpu_seconds", 0.0);
  }
  return cpu_seconds / seconds;
}

// Returns the mean rate of each of kNodeCounters, without the windows in which the node restarted
// or missed a sample.
Json ComputeNodeRates(std::span<const ClusterSample> samples, size_t node_index,
                      double window_seconds) {
  std::vector<double> sums(std::size(kNodeCounters));
  double seconds = 0;
  for (size_t index = 0; index + 1 < samples.size(); ++index) {
    const std::vector<double>& start = samples[index].nodes[node_index].counters;
    const std::vector<double>& end = samples[index + 1].nodes[node_index].counters;
    if (!std::isgreaterequal(end[0], start[0])) continue;
    seconds += window_seconds;
    for (size_t column = 0; column < sums.size(); ++column)
      sums[column] += end.at(column) - start.at(column);
  }
  Json rates;
  for (size_t column = 0; column < sums.size(); ++column)
    rates[kNodeCounters[column].first] = sums[column] / seconds;
  return rates;
}

// Returns the mean over the windows of the sum over the nodes.
double SumNodeRates(std::span<const ClusterSample> samples, const char* column,
                    double window_seconds) {
  double sum = 0;
  for (size_t index = 0; index + 1 < samples.size(); ++index) {
    for (size_t node_index = 0; node_index < samples[0].nodes.size(); ++node_index) {
      const Json rates = ComputeNodeRates(samples.subspan(index, 2), node_index, window_seconds);
      sum += std::fmax(0, rates.at(column).get<double>());
    }
  }
  return sum / (samples.size() - 1);
}

double SumNodes(const ClusterSample& sample, double NodeSample::* field) {
  double sum = 0;
  for (const NodeSample& node : sample.nodes) sum += std::fmax(0, node.*field);
  return sum;
}

Json DescribeWindow(const PeakResult& result, size_t index, double seconds) {
  const PeakWindow& window = result.windows[index];
  const Measurements wakes = MergeClasses(window, kWakeClassCount);
  Json row = {{"wakes/s", wakes.GetSuccessCount() / seconds},
              {"reads/s", window.read_count / seconds},
              {"writes/s", window.GetClass(kCommit).GetSuccessCount() / seconds},
              {"awake", SumNodes(result.samples[index + 1], &NodeSample::primary_count)}};
  for (const auto& [name, measurements] :
       {std::pair("wake", &wakes), std::pair("read", &window.GetClass(kLocalRead)),
        std::pair("commit", &window.GetClass(kCommit))}) {
    for (const auto& [suffix, fraction] :
         {std::pair("p50", 0.5), std::pair("p99", 0.99), std::pair("p999", 0.999)})
      row[fmt::format("{}_{}", name, suffix)] = GetQuantileMs(measurements->latency, fraction);
  }
  row["cold_p99"] = GetQuantileMs(window.GetClass(kColdRead).latency, 0.99);
  row["remote_p99"] = GetQuantileMs(window.GetClass(kRemoteRead).latency, 0.99);
  row["failover_p99"] = GetQuantileMs(window.GetClass(kFailover).latency, 0.99);
  row["failed"] = MergeClasses(window, window.classes.size()).failure_count;
  const Json store_rates =
      ComputeStoreRates(result.samples[index], result.samples[index + 1], seconds)["all"];
  row["gets/s"] = store_rates["get_count"];
  row["puts/s"] = store_rates["put_count"];
  row["cores"] = SumNodeRates(std::span(result.samples).subspan(index, 2), "cores", seconds);
  return row;
}

Json DescribeNodes(std::span<const ClusterSample> samples, double window_seconds) {
  Json rows;
  for (size_t node_index = 0; node_index < samples[0].nodes.size(); ++node_index) {
    double max_cores = NAN;
    NodeSample maximum;
    for (size_t index = 0; index + 1 < samples.size(); ++index) {
      const Json rates = ComputeNodeRates(samples.subspan(index, 2), node_index, window_seconds);
      max_cores = std::fmax(max_cores, rates["cores"].get<double>());
      for (const auto field :
           {&NodeSample::resident_bytes, &NodeSample::primary_count, &NodeSample::replica_count})
        maximum.*field = std::fmax(maximum.*field, samples[index + 1].nodes[node_index].*field);
    }
    Json& row = rows[samples[0].nodes[node_index].node_id];
    row = ComputeNodeRates(samples, node_index, window_seconds);
    row.update({{"max_cores", max_cores},
                {"max_rss_mib", maximum.resident_bytes / kMiB},
                {"max_primaries", maximum.primary_count},
                {"max_replicas", maximum.replica_count}});
  }
  return rows;
}

void AddChecks(const PeakResult& result, bool allows_failures, Report& report) {
  PeakWindow total = result.ramp;
  for (const PeakWindow& window : result.windows) total.MergeFrom(window);
  const Measurements operations = MergeClasses(total, total.classes.size());
  const Json checks = {
      {"requests", operations.latency.GetCount()},
      {"wrong_answers", operations.wrong_answer_count},
      {"failed_operations", operations.failure_count},
      {"writes_with_unknown_outcome", total.unknown_write_count},
      {"wakes_without_store_request", total.warm_wake_count},
      {"acknowledged_writes", result.acknowledged_write_count},
      {"writes_not_read_back", result.acknowledged_write_count - result.verified_write_count},
      {"unanswered_read_backs", result.unanswered_read_back_count}};
  report.sections["checks"] = checks;
  // Replaces those of AddMeasurements(), which cover only the selected windows.
  report.violations.clear();
  const auto require_zero = [&](const char* name) {
    if (checks[name] != 0)
      report.violations.push_back(fmt::format("{} is {}", name, checks[name].dump()));
  };
  require_zero("wrong_answers");
  require_zero("writes_not_read_back");
  if (allows_failures) return;
  require_zero("failed_operations");
  require_zero("wakes_without_store_request");
}

Json BuildHeadline(const PeakWindow& total, double seconds, const Json& store_rates) {
  const auto count_answers = [&](PeakClass peak_class) -> double {
    return total.GetClass(peak_class).GetSuccessCount();
  };
  const double remote_count = count_answers(kRemoteRead) + count_answers(kRemoteLinearizableRead);
  const double read_request_count =
      count_answers(kLocalRead) + count_answers(kColdRead) + remote_count;
  const StoreCounters store{
      store_rates["get_count"],
      store_rates["put_count"].get<double>() + store_rates["copy_count"].get<double>(),
      store_rates["list_count"]};
  const Measurements operations = MergeClasses(total, total.classes.size());
  return {
      {"failed_percent", 100.0 * operations.failure_count / operations.latency.GetCount()},
      {"wakes_per_minute", MergeClasses(total, kWakeClassCount).GetSuccessCount() / seconds * 60},
      {"reads_per_second", total.read_count / seconds},
      {"writes_per_second", count_answers(kCommit) / seconds},
      {"remote_read_percent", 100 * remote_count / read_request_count},
      {"replica_served_percent", 100 * total.replica_read_count / count_answers(kRemoteRead)},
      {"cache_hit_percent", 100 * total.cache_hit_count / read_request_count},
      {"gets_per_second", store.get_count},
      {"puts_per_second", store.put_count},
      {"dollars_per_hour", store.ComputeDollars() * 3600}};
}

}  // namespace

Result<Report> BuildPeakReport(const PeakResult& result, const PeakReportOptions& options) try {
  const Json configuration = Json::parse(result.configuration);
  if (configuration.at("generators") != result.generator_indexes.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "got the results of {} generators, expected {}",
                     result.generator_indexes.size(), configuration["generators"].dump());
  }
  const double window_seconds = configuration.at("window_seconds");
  const auto get_window_index = [&](double seconds) {
    return std::min<size_t>(std::ceil(seconds / window_seconds), result.windows.size());
  };
  const size_t first = get_window_index(options.from_seconds);
  const size_t end = get_window_index(options.to_seconds);
  if (first >= end)
    return MakeError(ErrorCode::kInvalidArgument,
                     "--from-seconds and --to-seconds select no window");
  const double seconds = (end - first) * window_seconds;

  Report report;
  report.sections["run"] = configuration;
  for (size_t index = 0; index < result.windows.size(); ++index)
    report.sections["windows"][fmt::format("{}s", index * window_seconds)] =
        DescribeWindow(result, index, window_seconds);
  PeakWindow total;
  for (size_t index = first; index < end; ++index) total.MergeFrom(result.windows[index]);
  report.AddMeasurements("wake", MergeClasses(total, kWakeClassCount));
  for (size_t index = 0; index < total.classes.size(); ++index)
    report.AddMeasurements(kPeakClassNames[index], total.classes[index]);
  report.AddMeasurements("cached_commit", total.cached_commits);
  AddWakeBreakdown(total.wake_samples, report);
  const std::span samples = std::span(result.samples).subspan(first, end - first + 1);
  report.sections["nodes"] = DescribeNodes(samples, window_seconds);
  const Json store_rates = ComputeStoreRates(result.samples[first], result.samples[end], seconds);
  report.sections["store_per_second"] = store_rates;
  AddChecks(result, options.allows_failures, report);

  Json headline = BuildHeadline(total, seconds, store_rates["all"]);
  // WebSocket responses have no Server-Timing.
  if (configuration.value("websocket", false)) headline.erase("cache_hit_percent");
  headline["disk_reads_per_second"] = SumNodeRates(samples, "disk_reads", window_seconds);
  headline["node_cores"] = SumNodeRates(samples, "cores", window_seconds);
  headline["store_cores"] = ComputeStoreCores(result.samples[first], result.samples[end], seconds);
  headline["generator_cores"] =
      std::reduce(result.generator_cores.begin(), result.generator_cores.end());
  report.sections["headline"] = headline;
  return report;
} catch (const Json::exception& exception) {
  return MakeError(ErrorCode::kInternal, "a store's /_stats is missing or malformed: {}",
                   exception.what());
}

}  // namespace wakedb::bench
