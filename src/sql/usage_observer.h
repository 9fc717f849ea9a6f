#pragma once

#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace wakedb {

// What one execution of a step has cost since its previous report.
struct StatementProgress {
  TimePoint report_time;
  Duration added_duration{};
  // Since the start of the execution.
  Duration total_duration{};
  // Only the last report has these.
  uint64_t rows_read = 0;
  uint64_t rows_written = 0;
  // The step has ended with its result or a SQL error.
  bool is_completed = false;
};

// Receives the work of connections while it runs. Called on their fibers, and must not suspend.
class UsageObserver {
 public:
  // After each time slice, and at the end of a program.
  virtual void RecordWork(Duration cpu_time, uint64_t page_read_count) = 0;
  // At the end of each step, and periodically during a long one.
  virtual void RecordStatement(std::string_view sql, const StatementProgress& progress) = 0;

 protected:
  ~UsageObserver() = default;
};

}  // namespace wakedb
