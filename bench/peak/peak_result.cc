#include "bench/peak/peak_result.h"

#include <algorithm>
#include <bit>
#include <fstream>

#include "base/bytes.h"
#include "base/compression.h"

namespace wakedb::bench {
namespace {

Duration RoundUp(Duration duration, int significant_bit_count) {
  constexpr int kMinDroppedBitCount = 14;
  const int width = std::bit_width<uint64_t>(duration.count());
  const int dropped_bit_count = std::max(kMinDroppedBitCount, width - significant_bit_count);
  return Duration(duration.count() | ((int64_t{1} << dropped_bit_count) - 1));
}

}  // namespace

void PeakWindow::RecordOutcome(PeakClass peak_class, Outcome outcome) {
  outcome.latency = RoundUp(outcome.latency, 7);
  outcome.lateness = RoundUp(outcome.lateness, 4);
  classes[std::to_underlying(peak_class)].RecordOutcome(outcome);
  unknown_write_count += outcome.status.HasError(ErrorCode::kOutcomeUnknown);
  if (peak_class == PeakClass::kCommit && outcome.status && outcome.timing.round_count == 0)
    cached_commits.RecordOutcome(outcome);
  if (!outcome.status || peak_class >= PeakClass::kCommit) return;
  const bool is_cached = outcome.timing.get_count == 0 && outcome.timing.round_count == 0;
  if (peak_class < PeakClass::kLocalRead) {
    warm_wake_count += is_cached && outcome.retry_count == 0;
    return;
  }
  cache_hit_count += is_cached;
  replica_read_count += outcome.is_replica;
}

void PeakWindow::MergeFrom(const PeakWindow& other) {
  for (size_t index = 0; index < classes.size(); ++index)
    classes[index].MergeFrom(other.classes[index]);
  cached_commits.MergeFrom(other.cached_commits);
  read_count += other.read_count;
  cache_hit_count += other.cache_hit_count;
  replica_read_count += other.replica_read_count;
  unknown_write_count += other.unknown_write_count;
  warm_wake_count += other.warm_wake_count;
  std::ranges::copy(other.wake_samples, std::back_inserter(wake_samples));
}

Status PeakResult::MergeFrom(const PeakResult& other) {
  if (configuration.empty()) configuration = other.configuration;
  if (configuration != other.configuration) {
    return MakeError(ErrorCode::kInvalidArgument, "the results are of different runs: {} and {}",
                     configuration, other.configuration);
  }
  for (const uint64_t index : other.generator_indexes) {
    if (std::ranges::count(generator_indexes, index) > 0)
      return MakeError(ErrorCode::kInvalidArgument, "two results are of generator {}", index);
    generator_indexes.push_back(index);
  }
  ramp.MergeFrom(other.ramp);
  windows.resize(std::max(windows.size(), other.windows.size()));
  for (size_t index = 0; index < other.windows.size(); ++index)
    windows[index].MergeFrom(other.windows[index]);
  if (samples.empty()) samples = other.samples;
  std::ranges::copy(other.generator_cores, std::back_inserter(generator_cores));
  acknowledged_write_count += other.acknowledged_write_count;
  verified_write_count += other.verified_write_count;
  unanswered_read_back_count += other.unanswered_read_back_count;
  return {};
}

Status PeakResult::WriteFile(const std::string& path) const {
  if (std::ofstream(path, std::ios::binary) << CompressBytes(EncodeObject(*this)) << std::flush)
    return {};
  return MakeError(ErrorCode::kInvalidArgument, "cannot write result file {}", path);
}

Result<PeakResult> PeakResult::ReadFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  const auto bytes =
      DecompressBytes(std::string(std::istreambuf_iterator<char>(file), {}), 1024 * kMiB);
  if (!bytes)
    return MakeError(ErrorCode::kInvalidArgument, "{} is not a readable result file", path);
  return DecodeObject<PeakResult>(*bytes, path);
}

}  // namespace wakedb::bench
