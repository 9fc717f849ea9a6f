#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "bench/core/cluster.h"
#include "bench/core/measurements.h"

namespace wakedb::bench {

struct Report {
  // Named sections, in output order. A section holds either scalars or rows of scalars.
  Json sections = Json::object();
  // Reasons for a non-zero exit status.
  std::vector<std::string> violations;

  // Adds a row to the tables "latency" and "server_timing", and a violation if an operation had no
  // answer or a wrong one.
  void AddMeasurements(const std::string& name, const Measurements& measurements);
  // Adds the number of writes that were read back, or a violation.
  void AddReadBack(const std::string& name, const Result<size_t>& verified_count);
  // Adds a row of `counters` divided by `divisor` to the table "store".
  void AddStoreCounters(const std::string& name, const StoreCounters& counters, double divisor);
  // The same for the table "disk".
  void AddDiskCounters(const std::string& name, const DiskCounters& counters, double divisor);

  std::string FormatTables() const;
  // Prints the tables and writes `json_file` unless it is empty. Fails if there is a violation.
  Status WriteOutput(const std::string& json_file) const;
};

// `histogram` holds nanoseconds.
double GetQuantileMs(const Histogram& histogram, double fraction);

}  // namespace wakedb::bench
