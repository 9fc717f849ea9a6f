// Q3: concurrent writes to one cold database of the application `wiki`, beside local SQLite.

#include <absl/cleanup/cleanup.h>

#include "bench/cold/data_generator.h"
#include "bench/cold/suite.h"
#include "bench/core/arrivals.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

constexpr int64_t kValueBytes = 100'000;
constexpr size_t kMaxReadBackCount = 1000;

struct ColdWritesOptions : DataOptions {
  std::vector<std::string> workloads = {"fts-updates", "large-values"};
  ArrivalOptions arrivals{.concurrency = 200, .count = 20000, .seconds = 10};
};

Operation BuildFtsUpdate(int64_t article_id, std::mt19937_64& random) {
  const std::string marker = fmt::format("update{}", article_id);
  const std::string body = DrawWords(random, 399) + " " + marker;
  return {.queries = {{"UPDATE wiki_article SET body = ? WHERE id = ?", {body, article_id}}},
          .read_back =
              Query{"SELECT body FROM wiki_search WHERE wiki_search MATCH ?", {marker}, {{body}}}};
}

Operation BuildLargeInsert(int64_t article_id, std::mt19937_64& random) {
  const std::string content = DrawNoise(random, kValueBytes);
  return {.queries = {{"INSERT INTO wiki_attachment VALUES (NULL, 'upload', ?, ?)",
                       {content, article_id}}},
          .read_back = Query{
              "SELECT content FROM wiki_attachment WHERE article_id = ? AND filename = 'upload'",
              {article_id},
              {{content}}}};
}

// Each write has its own article, so the result does not depend on the commit order.
class WriteWorkload {
 public:
  WriteWorkload(std::string name, ArrivalOptions arrivals, int64_t article_count)
      : name_(std::move(name)), arrivals_(arrivals), articles_(arrivals.seed, article_count) {
    arrivals_.count = std::min<uint64_t>(arrivals_.count, article_count);
  }

  Status MeasureRates(Cluster& cluster, const PreparedApplication& application,
                      const std::string& profile, Report& report) const {
    ASSIGN_OR_RETURN(const Fleet fleet,
                     Fleet::CreateForks(cluster, application.GetSourceName(), 1));
    RETURN_IF_ERROR(fleet.SleepDatabases());
    RETURN_IF_ERROR(cluster.SetStoreProfile(profile));
    ASSIGN_OR_RETURN(const StoreCounters start_counters, cluster.FetchStoreCounters());
    Recorder recorder;
    std::vector<uint8_t> is_acknowledged(arrivals_.count);
    const Duration duration = RunArrivals(arrivals_, [&](const Arrival& arrival) {
      const Outcome outcome = cluster.ExecuteOperation(
          arrival.index, fleet.GetName(0), BuildWrite(arrival.index), arrival.scheduled_time);
      is_acknowledged[arrival.index] = outcome.status.has_value();
      recorder.RecordOutcome(outcome);
    });
    ASSIGN_OR_RETURN(const StoreCounters counters, cluster.FetchStoreCounters(start_counters));
    RETURN_IF_ERROR(cluster.SetStoreProfile("local"));
    RETURN_IF_ERROR(fleet.SleepDatabases());

    const Measurements measurements = recorder.MergeWorkers();
    report.AddMeasurements(name_, measurements);
    report.AddStoreCounters(name_ + "_per_write", counters, measurements.GetSuccessCount());
    report.AddReadBack(name_, VerifySample(cluster, fleet.GetName(0), is_acknowledged));
    if (report.violations.empty()) RETURN_IF_ERROR(fleet.DeleteDatabases());

    Result<double> local_rate;
    RunBlocking([&] { local_rate = MeasureLocalRate(application.file, fleet.GetName(0)); });
    RETURN_IF_ERROR(local_rate);
    const double rate = measurements.GetSuccessCount() / ToSeconds(duration);
    const double value_mb =
        std::get<std::string>(BuildWrite(0).queries[0].arguments[0]).size() / 1e6;
    report.sections["headline"][name_] = {{"writes_per_second", rate},
                                          {"local_writes_per_second", *local_rate},
                                          {"ratio_to_local", rate / *local_rate},
                                          {"mb_per_second", rate * value_mb},
                                          {"local_mb_per_second", *local_rate * value_mb}};
    return {};
  }

 private:
  Operation BuildWrite(uint64_t index) const {
    std::mt19937_64 random(HashNumber(arrivals_.seed, index));
    const int64_t article_id = 1 + articles_.MapForward(static_cast<int64_t>(index));
    return name_ == "fts-updates" ? BuildFtsUpdate(article_id, random)
                                  : BuildLargeInsert(article_id, random);
  }

  // Returns the commits per second of one connection to a temporary copy of `source`.
  Result<double> MeasureLocalRate(const std::filesystem::path& source,
                                  const std::string& copy_name) const {
    std::error_code error;
    const std::filesystem::path path = std::filesystem::temp_directory_path(error) / copy_name;
    const absl::Cleanup remove_copy = [&] { std::filesystem::remove(path, error); };
    if (error || !std::filesystem::copy_file(source, path, error))
      return MakeError(ErrorCode::kInternal, "cannot create {}: {}", path.string(),
                       error.message());
    ASSIGN_OR_RETURN(SqliteFile file, SqliteFile::OpenFile(path));
    RETURN_IF_ERROR(file.ExecuteScript(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF; PRAGMA foreign_keys = ON;"
        "PRAGMA cache_size = -65536"));
    Duration duration{};
    uint64_t count = 0;
    for (; count < arrivals_.count && ToSeconds(duration) < arrivals_.seconds; ++count) {
      const Query query = BuildWrite(count).queries[0];
      const auto start_time = std::chrono::steady_clock::now();
      RETURN_IF_ERROR(file.ExecuteStatement(query.sql, query.arguments));
      duration += std::chrono::steady_clock::now() - start_time;
    }
    return count / ToSeconds(duration);
  }

  Result<size_t> VerifySample(Cluster& cluster, const std::string& database,
                              const std::vector<uint8_t>& is_acknowledged) const {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < is_acknowledged.size(); ++index) {
      if (is_acknowledged[index]) indexes.push_back(index);
    }
    const size_t sample_count = std::min(indexes.size(), kMaxReadBackCount);
    RETURN_IF_ERROR(RunOnAllWorkers(sample_count, [&](size_t sample) {
      const size_t index = indexes[(sample + 1) * indexes.size() / sample_count - 1];
      return cluster.CheckQuery(index, database, *BuildWrite(index).read_back);
    }));
    return sample_count;
  }

  std::string name_;
  ArrivalOptions arrivals_;
  Permutation articles_;
};

Status RunColdWrites(const ColdWritesOptions& options, const RunOptions& run_options,
                     Cluster& cluster) {
  ASSIGN_OR_RETURN(const Application wiki,
                   LoadApplication(options.application_directory + "/wiki"));
  ASSIGN_OR_RETURN(const auto applications, PrepareApplications(cluster, {wiki}, options));
  ASSIGN_OR_RETURN(SqliteFile file, SqliteFile::OpenFile(applications[0].file));
  ASSIGN_OR_RETURN(const auto rows, file.ExecuteStatement("SELECT max(id) FROM wiki_article"));
  Report report = CreateReport(run_options, options);
  ArrivalOptions arrivals = options.arrivals;
  arrivals.seed = run_options.seed;
  for (const std::string& name : options.workloads) {
    const WriteWorkload workload(name, arrivals, std::get<int64_t>(rows[0][0]));
    RETURN_IF_ERROR(workload.MeasureRates(cluster, applications[0], run_options.profile, report));
  }
  return report.WriteOutput(run_options.json_file);
}

}  // namespace

ClusterCommand ConfigureColdWrites(CLI::App& command) {
  auto options = std::make_shared<ColdWritesOptions>();
  command.description("Concurrent FTS5 updates and 100 KB inserts on one cold database");
  options->AddOptions(command);
  command.add_option("--workloads", options->workloads, "Workloads to run, each on its own fork")
      ->delimiter(',')
      ->take_all()
      ->check(CLI::IsMember(options->workloads));
  AddNumberOption(command, "--rate", options->arrivals.rate, 0,
                  "Writes per second, or 0 for a closed loop");
  AddNumberOption(command, "--concurrency", options->arrivals.concurrency, 1,
                  "Maximum writes in flight");
  AddNumberOption(command, "--seconds", options->arrivals.seconds, 0.1,
                  "Maximum duration of arrivals");
  AddNumberOption(command, "--count", options->arrivals.count, 1, "Maximum number of writes");
  return [options](const RunOptions& run_options, Cluster& cluster) {
    return RunColdWrites(*options, run_options, cluster);
  };
}

}  // namespace wakedb::bench
