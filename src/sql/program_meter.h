#pragma once

#include "sql/program.h"
#include "sql/results.h"
#include "sql/usage_observer.h"
#include "storage/snapshot.h"

namespace wakedb {

// Measures the programs of one connection, and reports their cost as it accrues.
class ProgramMeter {
 public:
  // `observer` can be null. The meter adds the CPU time to `context`.
  void StartProgram(ReadContext& context, UsageObserver* observer);
  void StartStep(const Step& step, TimePoint start_time);
  // Call it after each time slice.
  void ReportProgress(TimePoint now);
  // `summary` has the duration. `is_completed` is false if an error has stopped the program.
  void FinishStep(const StepSummary& summary, bool is_completed);
  void FinishProgram();

 private:
  void ReportWork();
  void ReportStep(StatementProgress progress);

  // Null outside a program.
  ReadContext* context_ = nullptr;
  UsageObserver* observer_ = nullptr;
  Duration reported_cpu_time_{};
  uint64_t reported_page_count_ = 0;
  // Null unless a step with statements is running, and there is an observer.
  const Step* step_ = nullptr;
  TimePoint step_start_time_;
  TimePoint step_report_time_;
};

}  // namespace wakedb
