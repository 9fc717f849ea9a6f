// Q1 and Q2: each first query and migration of the applications, alone on a cold fork.

#include "bench/cold/cold_run.h"
#include "bench/core/arrivals.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

struct ColdSqlOptions : SuiteOptions {
  double timeout_seconds = 60;
  size_t repeat_count = 1;
};

// Counts runs. One without the right answer misses every target.
struct Summary {
  size_t run_count = 0;
  size_t within_bound_count = 0;
  size_t query_count = 0;
  size_t fast_query_count = 0;
  size_t ideal_fast_query_count = 0;
  double log_ratio_sum = 0;
  double worst_ratio = 0;
  std::string worst_name;

  void AddRun(const SqlOperation& operation, const ColdRun& run) {
    ++run_count;
    within_bound_count += run.outcome.status && run.bound_ratio <= 1;
    log_ratio_sum += std::log(run.bound_ratio);
    if (run.bound_ratio > worst_ratio) {
      worst_ratio = run.bound_ratio;
      worst_name = operation.name;
    }
    if (operation.is_migration) return;
    ++query_count;
    fast_query_count += run.outcome.status && run.outcome.latency <= kFirstQueryTarget;
    ideal_fast_query_count += operation.ComputeIdealMs() * 1ms <= kFirstQueryTarget;
  }

  Json BuildHeadline() const {
    return {{"first_queries", query_count},
            {"migrations", run_count - query_count},
            {"q1_percent_within_450_ms", 100.0 * fast_query_count / query_count},
            {"q1_percent_at_ideal_time", 100.0 * ideal_fast_query_count / query_count},
            {"q2_percent_within_bound", 100.0 * within_bound_count / run_count},
            {"q2_geometric_mean_ratio", std::exp(log_ratio_sum / run_count)},
            {"q2_worst_ratio", worst_ratio},
            {"q2_worst_operation", worst_name}};
  }
};

Status RunColdSql(const ColdSqlOptions& options, const RunOptions& run_options, Cluster& cluster) {
  ASSIGN_OR_RETURN(const auto selection, SelectApplications(options));
  ASSIGN_OR_RETURN(const auto applications, PrepareApplications(cluster, selection, options));
  Report report = CreateReport(run_options, options);
  ColdRunner runner(cluster, run_options.profile, ToDuration(options.timeout_seconds));
  Summary summary;
  for (const PreparedApplication& application : applications) {
    for (const OperationTemplate& definition : application.operations) {
      for (size_t index = 0; index < options.repeat_count; ++index) {
        ASSIGN_OR_RETURN(const SqlOperation operation,
                         application.BuildOperation(definition, run_options.seed + index));
        ASSIGN_OR_RETURN(const ColdRun run,
                         runner.MeasureOperation(application.GetSourceName(), operation));
        const std::string name = operation.name + (index > 0 ? fmt::format("#{}", index) : "");
        report.sections[operation.is_migration ? "migrations" : "first_queries"][name] = run.row;
        if (!run.outcome.status)
          report.violations.push_back(name + ": " + run.outcome.status.error().message);
        summary.AddRun(operation, run);
      }
    }
  }
  report.sections["headline"] = summary.BuildHeadline();
  return report.WriteOutput(run_options.json_file);
}

}  // namespace

ClusterCommand ConfigureColdSql(CLI::App& command) {
  auto options = std::make_shared<ColdSqlOptions>();
  command.description("First queries and migrations of applications, each on a cold database");
  options->AddOptions(command);
  AddNumberOption(command, "--timeout-seconds", options->timeout_seconds, 0.001,
                  "Timeout of each query or migration");
  AddNumberOption(command, "--repeats", options->repeat_count, 1,
                  "Runs of each query or migration, with the arguments of consecutive seeds");
  return [options](const RunOptions& run_options, Cluster& cluster) {
    return RunColdSql(*options, run_options, cluster);
  };
}

}  // namespace wakedb::bench
