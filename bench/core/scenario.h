#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <random>
#include <string>

#include "bench/core/fleet.h"
#include "bench/core/report.h"

namespace wakedb::bench {

// The options that all scenarios share.
struct RunOptions {
  ClusterOptions cluster;
  std::string dataset_file;
  std::string source;
  std::string profile = "s3";
  uint64_t seed = std::random_device()();
  size_t thread_count = 4;
  std::string json_file;

  Result<std::string> GetSourceName() const {
    std::string name =
        source.empty() ? std::filesystem::path(dataset_file).stem().string() : source;
    if (name.empty()) return MakeError(ErrorCode::kInvalidArgument, "pass --dataset or --source");
    RETURN_IF_ERROR(ValidateName("source database", name));
    return name;
  }
};

// What a scenario runs against. The store has the profile `local` when the scenario starts.
struct ScenarioContext {
  Cluster& cluster;
  const Dataset& dataset;
  Report& report;
  // The database that holds the dataset. Scenarios change only forks of it, so runs can share it.
  std::string source;
  // The store profile for measurements.
  std::string profile;
  uint64_t seed = 0;
  // Deleted after a run without violations.
  std::deque<Fleet> fleets;

  // The fleet lives as long as the context.
  Result<const Fleet*> CreateFleet(const std::string& fork_source, size_t count) {
    ASSIGN_OR_RETURN(fleets.emplace_back(), Fleet::CreateForks(cluster, fork_source, count));
    return &fleets.back();
  }
};

// Fills the context's report, ending with the section "headline".
using Scenario = std::function<Status(ScenarioContext&)>;

// A scenario that does its own set-up and output.
using ClusterCommand = std::function<Status(const RunOptions&, Cluster&)>;

}  // namespace wakedb::bench
