#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/core/endpoint.h"
#include "cli/dev/child_process.h"

namespace wakedb::bench {

// Returns the sum over all labels of a metric in the Prometheus text `metrics`.
double SumMetric(const std::string& metrics, std::string_view name);

// A node of `wakedb dev` on this machine, as listed in cluster.json.
struct NodeProcess {
  std::string region;
  Endpoint endpoint;
  int pid = 0;
  std::vector<std::string> argv;
  std::string log_path;
  // Set after a restart. The new process ends with this object.
  std::unique_ptr<ChildProcess> child;

  // These return NaN if the process does not exist.
  double ReadCpuSeconds() const;
  double ReadPeakResidentBytes() const;
  // Returns the sum of the metric over all its labels.
  Result<double> FetchMetric(std::string_view name) const;
  bool CheckReadiness() const;

  Status SendSignal(int signal_number) const;
  // Waits for the process to exit, runs `argv` again and waits until the node is ready.
  Status RestartAfterExit();
};

}  // namespace wakedb::bench
