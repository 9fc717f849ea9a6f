#include "bench/core/report.h"

#include <fmt/format.h>

#include <cmath>
#include <fstream>
#include <iostream>

namespace wakedb::bench {
namespace {

std::string FormatScalar(const Json& value) {
  if (value.is_string()) return value;
  if (!value.is_number_float()) return value.dump();
  const double number = value;
  if (!std::isfinite(number)) return "-";
  return number < 100 ? fmt::format("{:.3g}", number) : fmt::format("{:.0f}", number);
}

std::string FormatSection(const std::string& title, const Json& section) {
  std::vector<std::vector<std::string>> lines = {{title}};
  for (const auto& [name, row] : section.items()) {
    lines.push_back({"  " + name});
    // A scalar iterates as one item with an empty key.
    for (const auto& [column, value] : row.items()) {
      lines.back().push_back(FormatScalar(value));
      if (lines.size() == 2 && !column.empty()) lines[0].push_back(column);
    }
  }
  std::vector<size_t> widths;
  for (const auto& cells : lines) {
    widths.resize(std::max(widths.size(), cells.size()));
    for (size_t index = 0; index < cells.size(); ++index) {
      widths[index] = std::max(widths[index], cells[index].size());
    }
  }
  std::string text;
  for (const auto& cells : lines) {
    text += fmt::format("{:<{}}", cells[0], cells.size() > 1 ? widths[0] : 0);
    for (size_t index = 1; index < cells.size(); ++index) {
      text += fmt::format("  {:>{}}", cells[index], widths[index]);
    }
    text += '\n';
  }
  return text;
}

}  // namespace

double GetQuantileMs(const Histogram& histogram, double fraction) {
  return histogram.GetCount() == 0 ? NAN : histogram.GetQuantile(fraction) / 1e6;
}

void Report::AddMeasurements(const std::string& name, const Measurements& measurements) {
  const uint64_t count = measurements.latency.GetCount();
  if (count == 0) return;
  sections["latency"][name] = {{"count", count},
                               {"p50_ms", GetQuantileMs(measurements.latency, 0.5)},
                               {"p99_ms", GetQuantileMs(measurements.latency, 0.99)},
                               {"p999_ms", GetQuantileMs(measurements.latency, 0.999)},
                               {"max_ms", GetQuantileMs(measurements.latency, 1)},
                               {"lateness_p99_ms", GetQuantileMs(measurements.lateness, 0.99)},
                               {"retries", measurements.retry_count},
                               {"failed", measurements.failure_count},
                               {"wrong", measurements.wrong_answer_count}};
  const ServerTiming& timing = measurements.timing;
  sections["server_timing"][name] = {{"mean_rounds", timing.round_count / count},
                                     {"mean_gets", timing.get_count / count},
                                     {"mean_wake_ms", timing.wake_ms / count},
                                     {"mean_pages_ms", timing.pages_ms / count},
                                     {"mean_commit_ms", timing.commit_ms / count}};
  if (measurements.GetSuccessCount() < count) {
    violations.push_back(fmt::format("{}: {} wrong answers and {} failures in {} operations", name,
                                     measurements.wrong_answer_count, measurements.failure_count,
                                     count));
  }
}

void Report::AddReadBack(const std::string& name, const Result<size_t>& verified_count) {
  if (!verified_count) {
    violations.push_back(fmt::format("reading back {}: {}", name, verified_count.error().message));
  } else if (*verified_count > 0) {
    sections["writes_read_back"][name] = *verified_count;
  }
}

void Report::AddStoreCounters(const std::string& name, const StoreCounters& counters,
                              double divisor) {
  sections["store"][name] = {{"gets", counters.get_count / divisor},
                             {"puts", counters.put_count / divisor},
                             {"lists", counters.list_count / divisor},
                             {"get_bytes", counters.get_bytes / divisor},
                             {"put_bytes", counters.put_bytes / divisor},
                             {"handshakes", counters.handshake_count / divisor},
                             {"store_cpu_s", counters.cpu_seconds / divisor},
                             {"dollars", counters.ComputeDollars() / divisor}};
}

void Report::AddDiskCounters(const std::string& name, const DiskCounters& counters,
                             double divisor) {
  sections["disk"][name] = {{"hits", counters.hit_count / divisor},
                            {"misses", counters.miss_count / divisor},
                            {"read_bytes", counters.read_bytes / divisor},
                            {"written_bytes", counters.written_bytes / divisor},
                            {"evictions", counters.eviction_count / divisor},
                            {"errors", counters.error_count / divisor}};
}

std::string Report::FormatTables() const {
  std::string text;
  for (const auto& [title, section] : sections.items())
    text += "\n" + FormatSection(title, section);
  return text;
}

Status Report::WriteOutput(const std::string& json_file) const {
  std::cout << FormatTables() << std::flush;
  if (!json_file.empty() && !(std::ofstream(json_file) << sections.dump(2) << '\n' << std::flush)) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot write --json file {}", json_file);
  }
  if (!violations.empty()) {
    return MakeError(ErrorCode::kInternal, "{}", fmt::join(violations, "; "));
  }
  return {};
}

}  // namespace wakedb::bench
