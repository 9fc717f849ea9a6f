#pragma once

#include "bench/core/report.h"
#include "bench/peak/peak_result.h"

namespace wakedb::bench {

struct PeakReportOptions {
  // The summary tables cover the windows that start in this range. The checks cover all.
  double from_seconds = 0;
  double to_seconds = 1e9;
  // For runs with injected faults: an operation without an answer is not a violation.
  bool allows_failures = false;
};

// Fails unless `result` includes every generator of its run.
Result<Report> BuildPeakReport(const PeakResult& result, const PeakReportOptions& options);

}  // namespace wakedb::bench
