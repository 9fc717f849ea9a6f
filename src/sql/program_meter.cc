#include "sql/program_meter.h"

#include "runtime/runtime.h"

namespace wakedb {
namespace {

constexpr Duration kStepReportInterval = 100ms;

}  // namespace

void ProgramMeter::StartProgram(ReadContext& context, UsageObserver* observer) {
  context_ = &context;
  observer_ = observer;
  reported_cpu_time_ = GetRuntime().GetFiberCpuTime();
  reported_page_count_ = context.page_read_count;
}

void ProgramMeter::StartStep(const Step& step, TimePoint start_time) {
  const bool has_statements =
      step.kind == Step::Kind::kExecute || step.kind == Step::Kind::kSequence;
  step_ = has_statements && observer_ != nullptr ? &step : nullptr;
  step_start_time_ = step_report_time_ = start_time;
}

void ProgramMeter::ReportProgress(TimePoint now) {
  if (context_ == nullptr) return;
  ReportWork();
  if (step_ != nullptr && now - step_report_time_ >= kStepReportInterval)
    ReportStep({.report_time = now});
}

void ProgramMeter::FinishStep(const StepSummary& summary, bool is_completed) {
  if (step_ == nullptr) return;
  ReportStep({.report_time = step_start_time_ + summary.duration,
              .rows_read = summary.rows_read,
              .rows_written = summary.rows_written,
              .is_completed = is_completed});
  step_ = nullptr;
}

void ProgramMeter::FinishProgram() {
  ReportWork();
  context_ = nullptr;
  step_ = nullptr;
}

void ProgramMeter::ReportWork() {
  // The CPU clock is extrapolated between samples, so it can step back.
  const Duration cpu_time =
      std::max(GetRuntime().GetFiberCpuTime() - reported_cpu_time_, Duration::zero());
  reported_cpu_time_ += cpu_time;
  context_->cpu_time += cpu_time;
  const uint64_t page_count = context_->page_read_count - reported_page_count_;
  reported_page_count_ += page_count;
  if (observer_ != nullptr) observer_->RecordWork(cpu_time, page_count);
}

void ProgramMeter::ReportStep(StatementProgress progress) {
  progress.added_duration =
      progress.report_time - std::exchange(step_report_time_, progress.report_time);
  progress.total_duration = progress.report_time - step_start_time_;
  observer_->RecordStatement(step_->sql, progress);
}

}  // namespace wakedb
