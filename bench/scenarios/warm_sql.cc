// Warm statements on a node, beside local SQLite on the same file.

#include <absl/cleanup/cleanup.h>

#include <cmath>

#include "bench/core/hrana.h"
#include "bench/core/thread_cpu_time.h"
#include "bench/dataset/random.h"
#include "bench/dataset/sqlite_file.h"
#include "bench/scenarios/scenarios.h"
#include "bench/scenarios/warm_sql_cases.h"
#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

constexpr double kTargetRatio = 2;
// The first repetition warms SQLite's caches, so a second follows unless it takes this long.
constexpr double kSingleRepetitionSeconds = 1.5;

struct WarmSqlOptions {
  double seconds = 0.4;
  std::vector<std::string> included_cases;
  std::vector<std::string> excluded_cases;

  bool IncludesCase(const std::string& name) const {
    return (included_cases.empty() || std::ranges::count(included_cases, name) > 0) &&
           std::ranges::count(excluded_cases, name) == 0;
  }
};

// Each is the minimum over a case's repetitions.
struct CaseCosts {
  double local_ms = INFINITY;
  double local_cpu_ms = INFINITY;
  double statement_ms = INFINITY;
  double request_ms = INFINITY;
  // It remains NaN if the nodes' processes are not known.
  double node_cpu_ms = NAN;
  // Zero unless the node had to read from the store.
  double get_count = INFINITY;
};

void UpdateMinimum(double& minimum, double value) { minimum = std::fmin(minimum, value); }

std::vector<Query> BuildQueries(std::span<const std::string> statements, int key_count,
                                uint64_t seed) {
  std::vector<Query> queries;
  for (const std::string& sql : statements) {
    if (!sql.contains("?1")) {
      queries.push_back({sql});
      continue;
    }
    for (int index = 0; index < key_count; ++index) {
      queries.push_back({sql, {1 + DrawInteger(seed, index, kWarmSqlUserCount)}});
    }
  }
  return queries;
}

double SumStatementDurationsMs(const std::string& response_body) {
  const Json::json_pointer pointer("/response/result/query_duration_ms");
  const Json response = Json::parse(response_body);
  double sum = 0;
  for (const Json& result : response.at("results")) {
    if (result.contains(pointer)) sum += result.at(pointer).get<double>();
  }
  return sum;
}

class WarmSqlBenchmark {
 public:
  WarmSqlBenchmark(const WarmSqlOptions& options, const RunOptions& run_options, Cluster& cluster)
      : options_(options), run_options_(run_options), cluster_(cluster) {}

  Status MeasureAll() {
    const auto directory = std::filesystem::temp_directory_path() / database_;
    std::filesystem::create_directory(directory);
    const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
    RETURN_IF_ERROR(cluster_.SetStoreProfile("local"));
    RETURN_IF_ERROR(CreateDatabases(directory / "local.db"));
    RETURN_IF_ERROR(cluster_.SetStoreProfile(run_options_.profile));
    for (const WarmSqlCase& sql_case : ListWarmSqlCases()) {
      if (!options_.IncludesCase(sql_case.name)) continue;
      if (const Result<CaseCosts> costs = MeasureCase(sql_case)) {
        ReportCase(sql_case.name, *costs);
      } else {
        report_.violations.push_back(fmt::format("{}: {}", sql_case.name, costs.error().message));
      }
    }
    ReportHeadline();
    RETURN_IF_ERROR(report_.WriteOutput(run_options_.json_file));
    return cluster_.DeleteDatabase(database_);
  }

 private:
  Status CreateDatabases(const std::filesystem::path& path) {
    ASSIGN_OR_RETURN(local_file_, SqliteFile::OpenFile(path));
    RETURN_IF_ERROR(local_file_.ExecuteScript(
        "PRAGMA synchronous = OFF; PRAGMA secure_delete = OFF; PRAGMA foreign_keys = ON;" +
        BuildWarmSqlSetupScript()));
    RETURN_IF_ERROR(cluster_.ImportDatabase(database_, path));
    RETURN_IF_ERROR(local_file_.ExecuteScript("PRAGMA journal_mode = WAL"));
    // Loads every page into the node's cache.
    RETURN_IF_ERROR(cluster_.CheckQuery(0, database_, {"PRAGMA quick_check", {}, {{"ok"}}}));
    ASSIGN_OR_RETURN(node_index_, cluster_.FindServingNode(database_));
    ASSIGN_OR_RETURN(const auto version, cluster_.FetchRows(database_, "SELECT sqlite_version()"));
    report_.sections["run"] = {{"file_bytes", std::filesystem::file_size(path)},
                               {"local_sqlite", sqlite3_libversion()},
                               {"node_sqlite", std::get<std::string>(version.at(0).at(0))},
                               {"profile", run_options_.profile},
                               {"seed", run_options_.seed}};
    return {};
  }

  Result<CaseCosts> MeasureCase(const WarmSqlCase& sql_case) {
    CaseCosts costs;
    CaseCosts unreported_costs;
    const TimePoint start_time = GetTime();
    const auto needs_repetition = [&](int index) {
      const double seconds = ToSeconds(GetTime() - start_time);
      return index == 0 || (index == 1 && seconds < kSingleRepetitionSeconds) ||
             seconds < options_.seconds;
    };
    for (int index = 0; needs_repetition(index); ++index) {
      RETURN_IF_ERROR(CompareStatements(sql_case.statements, sql_case.key_count, costs));
      RETURN_IF_ERROR(CompareStatements(sql_case.final_statements, 1, unreported_costs));
    }
    return costs;
  }

  Status CompareStatements(std::span<const std::string> statements, int key_count,
                           CaseCosts& costs) {
    if (statements.empty()) return {};
    std::vector<Query> queries = BuildQueries(statements, key_count, run_options_.seed);
    RETURN_IF_ERROR(ExecuteLocally(queries, costs));
    return ExecuteOnNode(queries, costs);
  }

  // Sets the expected rows of `queries`.
  Status ExecuteLocally(std::span<Query> queries, CaseCosts& costs) {
    const Duration start_cpu_time = ReadThreadCpuTime();
    const TimePoint start_time = GetTime();
    for (Query& query : queries) {
      ASSIGN_OR_RETURN(query.expected_rows,
                       local_file_.ExecuteStatement(query.sql, query.arguments));
    }
    UpdateMinimum(costs.local_ms, ToMilliseconds(GetTime() - start_time));
    UpdateMinimum(costs.local_cpu_ms, ToMilliseconds(ReadThreadCpuTime() - start_cpu_time));
    return {};
  }

  Status ExecuteOnNode(std::span<const Query> queries, CaseCosts& costs) {
    const std::string body = EncodePipeline(queries, QueryGrouping::kIndependent);
    const HttpRequest request{"POST", fmt::format("/db/{}/v3/pipeline", database_), {}, body};
    uint64_t retry_count = 0;
    const double start_cpu_seconds = cluster_.ReadNodeCpuSeconds();
    const TimePoint start_time = GetTime();
    ASSIGN_OR_RETURN(const HttpResponse response,
                     cluster_.GetNode(node_index_).SendRequest(request, retry_count));
    UpdateMinimum(costs.request_ms, ToMilliseconds(GetTime() - start_time));
    // Another process's CPU clock omits a running thread's time since the last scheduler tick.
    SleepFor(1ms);
    UpdateMinimum(costs.node_cpu_ms, 1000 * (cluster_.ReadNodeCpuSeconds() - start_cpu_seconds));
    RETURN_IF_ERROR(CheckPipelineResponse(response.body, queries, QueryGrouping::kIndependent));
    UpdateMinimum(costs.statement_ms, SumStatementDurationsMs(response.body));
    Outcome outcome;
    ReadPipelineHeaders(response.headers, outcome);
    UpdateMinimum(costs.get_count, outcome.timing.get_count);
    return {};
  }

  void ReportCase(const std::string& name, const CaseCosts& costs) {
    report_.sections["cases"][name] = {{"local_ms", costs.local_ms},
                                       {"statement_ms", costs.statement_ms},
                                       {"request_ms", costs.request_ms},
                                       {"node_cpu_ms", costs.node_cpu_ms},
                                       {"gets", costs.get_count},
                                       {"statement_ratio", costs.statement_ms / costs.local_ms},
                                       {"request_ratio", costs.request_ms / costs.local_ms},
                                       {"cpu_ratio", costs.node_cpu_ms / costs.local_cpu_ms}};
  }

  void ReportHeadline() {
    const Json cases = report_.sections["cases"];
    for (const char* column : {"statement_ratio", "request_ratio", "cpu_ratio"}) {
      double logarithm_sum = 0;
      double max_ratio = NAN;
      int slow_case_count = 0;
      for (const Json& row : cases) {
        const double ratio = row.at(column);
        logarithm_sum += std::log(ratio);
        max_ratio = std::fmax(max_ratio, ratio);
        if (ratio > kTargetRatio) ++slow_case_count;
      }
      report_.sections["headline"][column] = {
          {"geometric_mean", std::exp(logarithm_sum / cases.size())},
          {"max", max_ratio},
          {"cases_over_2", slow_case_count},
          {"cases", cases.size()}};
    }
  }

  const WarmSqlOptions& options_;
  const RunOptions& run_options_;
  Cluster& cluster_;
  const std::string database_ = fmt::format("warm-sql-{:016x}", GenerateRandom());
  size_t node_index_ = 0;
  SqliteFile local_file_;
  Report report_;
};

}  // namespace

ClusterCommand ConfigureWarmSql(CLI::App& command) {
  auto options = std::make_shared<WarmSqlOptions>();
  std::vector<std::string> names;
  for (const WarmSqlCase& sql_case : ListWarmSqlCases()) names.push_back(sql_case.name);
  command.description("Warm reads and writes on a node, beside local SQLite on the same file");
  AddNumberOption(command, "--seconds", options->seconds, 0.01,
                  "Time for which each case repeats; the fastest repetition is reported");
  command.add_option("--cases", options->included_cases, "Run only these cases")
      ->take_all()
      ->delimiter(',')
      ->check(CLI::IsMember(names));
  command.add_option("--exclude", options->excluded_cases, "Skip these cases")
      ->take_all()
      ->delimiter(',')
      ->check(CLI::IsMember(names).description(""));
  return [options](const RunOptions& run_options, Cluster& cluster) -> Status {
    if (!run_options.dataset_file.empty() || !run_options.source.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "warm-sql generates its own database: omit --dataset and --source");
    }
    return WarmSqlBenchmark(*options, run_options, cluster).MeasureAll();
  };
}

}  // namespace wakedb::bench
