#pragma once

#include <optional>
#include <vector>

#include "localstore/file.h"
#include "runtime/network.h"

namespace wakedb {

struct DevOptions {
  std::filesystem::path data_directory = ".data";
  // Has a subdirectory for each node. Empty selects one in `data_directory`.
  std::filesystem::path cache_directory;
  std::vector<std::string> regions = {"us", "eu", "ap"};
  size_t nodes_per_region = 1;
  // 0 selects free ports.
  size_t base_port = 8080;
  std::string store_profile = "local";
  bool has_backups = false;
  // Absent: EstimateRoundTripMs() between world regions, and otherwise 0.
  std::optional<int> region_rtt_ms;
  // Empty selects the executable that runs the store.
  std::string node_executable;
  // PlanCluster() sets it if `node_executable` was given.
  bool uses_other_build = false;
  // FIRST-LAST, or one CPU number. Empty sets no affinity.
  std::string node_cpus;
  std::string store_cpus;
  // Appended to each node's command line.
  std::vector<std::string> serve_arguments;
};

struct ProcessPlan {
  std::string GetUrl() const { return "http://" + address.ToString(); }

  std::string id;
  std::string region;
  Address address;
  Address peer_address;
  // Set for a store whose profile needs HTTPS.
  std::optional<Address> tls_address;
  std::filesystem::path log_path;
  std::vector<std::string> argv;
};

struct ClusterPlan {
  ProcessPlan store;
  std::vector<ProcessPlan> nodes;
  // Bound sockets that never listen. The children can bind their ports too, but the kernel does not
  // assign them to anyone else, even while a node is down.
  std::vector<File> port_reservations;
};

// Validates `options`, reserves the ports and builds the command lines that run `executable`.
Result<ClusterPlan> PlanCluster(DevOptions options, const std::string& executable);

}  // namespace wakedb
