#pragma once

// What the scenarios on applications share: options, set-up and the checked execution.

#include <CLI/CLI.hpp>

#include "bench/cold/reference_database.h"
#include "bench/core/scenario.h"

namespace wakedb::bench {

// Target Q1.
inline constexpr Duration kFirstQueryTarget = 450ms;

struct DataOptions {
  std::string application_directory = "bench/applications";
  std::string dataset_directory = "build/release/datasets";
  uint64_t size_bytes = 2'000'000'000;

  void AddOptions(CLI::App& command);
};

struct SuiteOptions : DataOptions {
  std::string filter;
  bool use_held_out = false;

  void AddOptions(CLI::App& command);
};

// An application whose file exists and has been imported.
struct PreparedApplication {
  std::vector<OperationTemplate> operations;
  std::filesystem::path file;
  ReferenceDatabase reference;

  std::string GetSourceName() const { return file.stem(); }
  // Calls `reference` on the thread pool, because SQLite blocks.
  Result<SqlOperation> BuildOperation(const OperationTemplate& definition, uint64_t seed) const;
};

// Returns a report with the section "run".
Report CreateReport(const RunOptions& run_options, const DataOptions& options);

// Returns the applications with only the operations that `options` select. Fails if there is none.
Result<std::vector<Application>> SelectApplications(const SuiteOptions& options);

// Generates and imports what is missing. Sets the store profile `local`.
Result<std::vector<PreparedApplication>> PrepareApplications(
    Cluster& cluster, const std::vector<Application>& applications, const DataOptions& options);

// Sends each request after the previous one's answer, and checks the answers. The status is
// kTimeout if they take longer than `timeout` from `scheduled_time`.
Outcome ExecuteRequests(const Endpoint& node, std::string_view database,
                        std::span<const SqlRequest> requests, TimePoint scheduled_time,
                        Duration timeout);

// Puts `database` to sleep without its cache, and checks that the operation's writes are stored.
Status VerifyWrites(Cluster& cluster, std::string_view database, const SqlOperation& operation);

}  // namespace wakedb::bench
