#include "bench/cold/suite.h"

#include <spdlog/spdlog.h>

#include <regex>
#include <set>

#include "bench/cold/data_generator.h"
#include "bench/core/arrivals.h"
#include "bench/core/hrana.h"
#include "runtime/runtime.h"

namespace wakedb::bench {

void DataOptions::AddOptions(CLI::App& command) {
  command
      .add_option("--application-directory", application_directory,
                  "Directory with one subdirectory for each application")
      ->envname("APPLICATION_DIR");
  command.add_option("--dataset-directory", dataset_directory, "Directory of the generated files")
      ->envname("DATASET_DIR");
  command.add_option("--size", size_bytes, "Size of each database, such as 200MB or 2GB")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
      ->check(CLI::Range(1e6, 1e12).description(""))
      ->envname("SIZE");
}

void SuiteOptions::AddOptions(CLI::App& command) {
  DataOptions::AddOptions(command);
  command.add_option("--filter", filter, "Regular expression to search for in APPLICATION/NAME");
  command.add_flag("--held-out", use_held_out, "Use the held-out applications, and no others");
}

Result<SqlOperation> PreparedApplication::BuildOperation(const OperationTemplate& definition,
                                                         uint64_t seed) const {
  Result<SqlOperation> operation;
  RunBlocking([&] { operation = reference.BuildOperation(definition, seed); });
  return operation;
}

Report CreateReport(const RunOptions& run_options, const DataOptions& options) {
  Report report;
  report.sections["run"] = {{"source_bytes", options.size_bytes},
                            {"profile", run_options.profile},
                            {"seed", run_options.seed}};
  return report;
}

Result<std::vector<Application>> SelectApplications(const SuiteOptions& options) try {
  const std::regex filter(options.filter);
  const std::set<std::filesystem::path> directories(
      std::filesystem::directory_iterator(options.application_directory), {});
  std::vector<Application> applications;
  for (const std::filesystem::path& directory : directories) {
    if (!std::filesystem::is_directory(directory)) continue;
    ASSIGN_OR_RETURN(Application application, LoadApplication(directory));
    std::erase_if(application.operations, [&](const OperationTemplate& operation) {
      return !std::regex_search(operation.name, filter);
    });
    if (application.is_held_out == options.use_held_out && !application.operations.empty())
      applications.push_back(std::move(application));
  }
  if (!applications.empty()) return applications;
  return MakeError(ErrorCode::kInvalidArgument, "no operation in {} matches --filter '{}'",
                   options.application_directory, options.filter);
} catch (const std::regex_error& error) {
  return MakeError(ErrorCode::kInvalidArgument, "--filter '{}': {}", options.filter, error.what());
} catch (const std::filesystem::filesystem_error& error) {
  return MakeError(ErrorCode::kInvalidArgument, "--application-directory: {}", error.what());
}

Result<std::vector<PreparedApplication>> PrepareApplications(
    Cluster& cluster, const std::vector<Application>& applications, const DataOptions& options) {
  RETURN_IF_ERROR(cluster.SetStoreProfile("local"));
  std::vector<PreparedApplication> results(applications.size());
  // This blocks the workers, so it must not overlap with an import.
  RETURN_IF_ERROR(RunOnAllWorkers(results.size(), [&](size_t index) -> Status {
    PreparedApplication& result = results[index];
    result.operations = applications[index].operations;
    ASSIGN_OR_RETURN(result.file, PrepareApplicationFile(applications[index], options.size_bytes,
                                                         options.dataset_directory));
    ASSIGN_OR_RETURN(result.reference, ReferenceDatabase::LoadFile(result.file));
    return {};
  }));
  const auto import_file = [&](size_t index) -> Status {
    const std::string source = results[index].GetSourceName();
    if (!cluster.FetchStatusField(source, "size_bytes").HasError(ErrorCode::kNotFound)) return {};
    spdlog::info("importing database={:?}", source);
    RETURN_IF_ERROR(cluster.ImportDatabase(source, results[index].file));
    RETURN_IF_ERROR(cluster.FetchRows(source, "SELECT count(*) FROM sqlite_schema"));
    return cluster.SleepDatabase(source);
  };
  RETURN_IF_ERROR(RunOnAllWorkers(results.size(), import_file, /*concurrency=*/4));
  return results;
}

Outcome ExecuteRequests(const Endpoint& node, std::string_view database,
                        std::span<const SqlRequest> requests, TimePoint scheduled_time,
                        Duration timeout) {
  Outcome outcome{.lateness = GetTime() - scheduled_time};
  std::string baton;
  const auto send_request = [&](const SqlRequest& request) -> Status {
    const std::string body = EncodePipeline(request.queries, QueryGrouping::kIndependent,
                                            {baton, request.closes_stream});
    const auto response =
        node.SendRequest(BuildPipelineRequest(database, body, {}), outcome.retry_count,
                         scheduled_time + timeout - GetTime());
    outcome.latency = GetTime() - scheduled_time;
    if (!response && outcome.latency >= timeout)
      return MakeError(ErrorCode::kTimeout, "no answer within {} s", ToSeconds(timeout));
    RETURN_IF_ERROR(response);
    ReadPipelineHeaders(response->headers, outcome);
    RETURN_IF_ERROR(
        CheckPipelineResponse(response->body, request.queries, QueryGrouping::kIndependent));
    const Json next_baton = request.closes_stream ? Json() : Json::parse(response->body)["baton"];
    baton = next_baton.is_string() ? next_baton.get<std::string>() : "";
    return {};
  };
  for (const SqlRequest& request : requests) {
    outcome.status = send_request(request);
    if (!outcome.status) break;
  }
  return outcome;
}

Status VerifyWrites(Cluster& cluster, std::string_view database, const SqlOperation& operation) {
  if (operation.verification_requests.empty()) return {};
  RETURN_IF_ERROR(cluster.SleepDatabase(database));
  return ExecuteRequests(cluster.GetNode(0), database, operation.verification_requests, GetTime(),
                         Endpoint::kRequestTimeout)
      .status;
}

}  // namespace wakedb::bench
