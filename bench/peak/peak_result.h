#pragma once

#include <array>
#include <cmath>
#include <string>
#include <vector>

#include "base/envelope.h"
#include "bench/core/measurements.h"
#include "bench/peak/wake_breakdown.h"

namespace wakedb::bench {

// The first five are the wake classes W1 to W5.
enum class PeakClass : uint8_t {
  kLocalRead = 5,
  // A local read outside the working set.
  kColdRead,
  kRemoteRead,
  kRemoteLinearizableRead,
  kCommit,
  kFailover
};

inline constexpr auto kPeakClassNames =
    std::to_array<const char*>({"W1", "W2", "W3", "W4", "W5", "local_read", "cold_read",
                                "remote_read", "remote_linearizable_read", "commit", "failover"});

// The operations that were scheduled in one interval of the run.
struct PeakWindow {
  std::vector<Measurements> classes{kPeakClassNames.size()};
  // The subset of kCommit that was acknowledged and waited for no page.
  Measurements cached_commits;
  // Answered reads. A request can carry several.
  uint64_t read_count = 0;
  // Answered read requests that made no store request, and that a replica served.
  uint64_t cache_hit_count = 0;
  uint64_t replica_read_count = 0;
  uint64_t unknown_write_count = 0;
  // Wakes whose first attempt reported no store request.
  uint64_t warm_wake_count = 0;
  std::vector<WakeSample> wake_samples;

  // Rounds the latency up by at most 1.6% or 16 microseconds, which keeps result files small.
  void RecordOutcome(PeakClass peak_class, Outcome outcome);
  void MergeFrom(const PeakWindow& other);
  const Measurements& GetClass(PeakClass peak_class) const {
    return classes[std::to_underlying(peak_class)];
  }

  WAKEDB_FIELDS(classes, cached_commits, read_count, cache_hit_count, replica_read_count,
                unknown_write_count, warm_wake_count, wake_samples)
};

// The nodes' counters whose rates the report has, by column.
inline constexpr std::pair<const char*, const char*> kNodeCounters[] = {
    {"cores", "process_cpu_seconds_total"},
    {"disk_reads", "wakedb_disk_cache_hits_total"},
    {"disk_misses", "wakedb_disk_cache_misses_total"},
    {"disk_errors", "wakedb_disk_cache_errors_total"},
    {"disk_read_bytes", "wakedb_disk_cache_read_bytes_total"},
    {"disk_written_bytes", "wakedb_disk_cache_written_bytes_total"},
    {"peer_reads", "wakedb_remote_cache_reads_total"},
    {"refusals", "wakedb_refusals_total"}};

// A node's metrics. They are NaN if it did not answer.
struct NodeSample {
  std::string node_id;
  // Parallel to kNodeCounters.
  std::vector<double> counters = std::vector<double>(std::size(kNodeCounters), NAN);
  double resident_bytes = NAN;
  double primary_count = NAN;
  double replica_count = NAN;

  WAKEDB_FIELDS(node_id, counters, resident_bytes, primary_count, replica_count)
};

struct ClusterSample {
  std::vector<NodeSample> nodes;
  // Each store's last answer to /_stats.
  std::vector<std::string> store_statistics;

  WAKEDB_FIELDS(nodes, store_statistics)
};

// What one or more generators measured. Windows start after the ramp.
struct PeakResult {
  static constexpr ObjectFormat kFormat = {"WKPR", 4};

  // The options that all generators must share, as JSON.
  std::string configuration;
  std::vector<uint64_t> generator_indexes;
  PeakWindow ramp;
  std::vector<PeakWindow> windows;
  // At the start of each window and the end of the last. Only generator 0 takes them.
  std::vector<ClusterSample> samples;
  // Mean CPU use of each generator.
  std::vector<double> generator_cores;
  uint64_t acknowledged_write_count = 0;
  uint64_t verified_write_count = 0;
  // Attempts to read a database back that got no answer.
  uint64_t unanswered_read_back_count = 0;

  // Fails if the configurations differ or both include the same generator.
  Status MergeFrom(const PeakResult& other);

  Status WriteFile(const std::string& path) const;
  static Result<PeakResult> ReadFile(const std::string& path);

  WAKEDB_FIELDS(configuration, generator_indexes, ramp, windows, samples, generator_cores,
                acknowledged_write_count, verified_write_count, unanswered_read_back_count)
};

}  // namespace wakedb::bench
