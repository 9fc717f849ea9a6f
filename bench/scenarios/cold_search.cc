// Q2: hill climbing over generated schemas and statements, towards the worst ratio to the bound.

#include <fstream>
#include <ranges>
#include <set>

#include "bench/cold/cold_run.h"
#include "bench/cold/random_application.h"
#include "bench/core/arrivals.h"
#include "bench/scenarios/scenarios.h"

namespace wakedb::bench {
namespace {

// The statements of each schema that are mutated and reported.
constexpr size_t kWorstCount = 5;

struct ColdSearchOptions : DataOptions {
  size_t schema_count = 4;
  size_t statement_count = 40;
  double timeout_seconds = 10;
};

struct Candidate {
  std::string name;
  StatementChoices choices;
  Json row;
};

// By descending ratio.
using Ranking = std::multimap<double, Candidate, std::greater<>>;

StatementChoices DrawChoices(const Ranking& ranking, bool mutates_worst, std::mt19937_64& random) {
  StatementChoices choices;
  std::ranges::generate(choices, std::ref(random));
  if (!mutates_worst) return choices;
  const auto rank = static_cast<int64_t>(random() % std::min(ranking.size(), kWorstCount));
  const StatementChoices& parent = std::next(ranking.begin(), rank)->second.choices;
  for (size_t index = 0; index < choices.size(); ++index) {
    if (random() % 4 > 0) choices[index] = parent[index];
  }
  return choices;
}

// Writes the files of an application that `cold-sql` can run.
Status WriteApplication(const std::filesystem::path& directory, const Application& application,
                        const std::string& queries_sql) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  for (const auto& [name, text] : {std::pair{"schema.sql", application.schema_sql},
                                   {"growth.sql", application.growth_sql},
                                   {"queries.sql", queries_sql},
                                   {"migrations.sql", ""}}) {
    if (!(std::ofstream(directory / name) << text << std::flush))
      return MakeError(ErrorCode::kInvalidArgument, "cannot write {}", (directory / name).string());
  }
  return {};
}

Result<Ranking> SearchSchema(const ColdSearchOptions& options, ColdRunner& runner, uint64_t seed,
                             Cluster& cluster, Report& report) {
  const Application application = GenerateApplication(seed);
  ASSIGN_OR_RETURN(const auto prepared, PrepareApplications(cluster, {application}, options));
  std::mt19937_64 random(~seed);
  Ranking ranking;
  std::set<std::string> measured_statements;
  std::string queries_sql;
  while (ranking.size() < options.statement_count) {
    const StatementChoices choices = DrawChoices(
        ranking, /*mutates_worst=*/2 * ranking.size() >= options.statement_count, random);
    if (!measured_statements.insert(GenerateOperationSql("", choices)).second) continue;
    const std::string sql = GenerateOperationSql(fmt::format("s{:03}", ranking.size()), choices);
    queries_sql += sql + "\n";
    RETURN_IF_ERROR(WriteApplication(options.application_directory + "/" + application.name,
                                     application, queries_sql));
    ASSIGN_OR_RETURN(const auto definitions,
                     ParseOperations(application.name, sql, /*is_migration=*/false));
    ASSIGN_OR_RETURN(const SqlOperation operation,
                     prepared[0].BuildOperation(definitions[0], seed));
    ASSIGN_OR_RETURN(ColdRun run, runner.MeasureOperation(prepared[0].GetSourceName(), operation));
    if (!run.outcome.status)
      report.violations.push_back(operation.name + ": " + run.outcome.status.error().message);
    run.row["statement"] = operation.requests[0].queries[0].sql.substr(0, 40);
    ranking.emplace(run.bound_ratio, Candidate{operation.name, choices, std::move(run.row)});
  }
  std::error_code error;
  std::filesystem::remove(prepared[0].file, error);
  RETURN_IF_ERROR(cluster.DeleteDatabase(prepared[0].GetSourceName()));
  return ranking;
}

Status RunColdSearch(const ColdSearchOptions& options, const RunOptions& run_options,
                     Cluster& cluster) {
  Report report = CreateReport(run_options, options);
  ColdRunner runner(cluster, run_options.profile, ToDuration(options.timeout_seconds));
  Ranking total;
  for (size_t index = 0; index < options.schema_count; ++index) {
    ASSIGN_OR_RETURN(Ranking ranking,
                     SearchSchema(options, runner, run_options.seed + index, cluster, report));
    for (const auto& [ratio, candidate] : ranking | std::views::take(kWorstCount))
      report.sections["worst_statements"][candidate.name] = candidate.row;
    total.merge(ranking);
  }
  report.sections["headline"] = {
      {"statements", total.size()},
      {"statements_above_bound", std::distance(total.begin(), total.lower_bound(1))},
      {"q2_worst_ratio", total.begin()->first},
      {"q2_worst_operation", total.begin()->second.name},
      {"application_directory", options.application_directory}};
  return report.WriteOutput(run_options.json_file);
}

}  // namespace

ClusterCommand ConfigureColdSearch(CLI::App& command) {
  auto options = std::make_shared<ColdSearchOptions>();
  command.description("Search generated schemas and statements for the slowest cold statement");
  options->size_bytes = 200'000'000;
  options->application_directory = "build/cold-search";
  options->AddOptions(command);
  command.get_option("--application-directory")
      ->envname("")
      ->description("Output directory for the generated applications");
  AddNumberOption(command, "--schemas", options->schema_count, 1, "Schemas, of consecutive seeds");
  command
      .add_option("--statements", options->statement_count,
                  "Statements for each schema; the second half are mutations of the worst")
      ->check(CLI::Range(1, 1000));
  AddNumberOption(command, "--timeout-seconds", options->timeout_seconds, 0.001,
                  "Timeout of each statement");
  return [options](const RunOptions& run_options, Cluster& cluster) {
    return RunColdSearch(*options, run_options, cluster);
  };
}

}  // namespace wakedb::bench
