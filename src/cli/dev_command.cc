#include "cli/commands.h"
#include "cli/dev/supervisor.h"

namespace wakedb {

void AddDevCommand(CLI::App& app) {
  const auto options = std::make_shared<DevOptions>();
  CLI::App& command =
      *app.add_subcommand("dev", "Run a store and a multi-region cluster on loopback");
  command.add_option("--data-dir", options->data_directory,
                     "Directory for data, logs and cluster.json");
  command.add_option("--cache-dir", options->cache_directory,
                     "Directory for the nodes' disk caches, instead of DATA_DIR/cache");
  command
      .add_option("--regions", options->regions,
                  "Comma-separated names, or 'world' for 12 regions with modelled delays")
      ->delimiter(',')
      ->take_all()
      ->allow_extra_args(false);
  command
      .add_option("--nodes-per-region", options->nodes_per_region, "Node processes in each region")
      ->check(CLI::Range(1, 1000));
  command
      .add_option("--base-port", options->base_port,
                  "Client port of the first node; 0 selects free ports")
      ->check(CLI::Range(0, 65535));
  command.add_option("--store-profile", options->store_profile,
                     "Latency and faults, as in 'store --profile'");
  command
      .add_option("--region-rtt-ms", options->region_rtt_ms,
                  "Round-trip time between any two regions")
      ->check(CLI::Range(0, 10000));
  command
      .add_option("--node-binary", options->node_executable,
                  "Another build's wakedb to run the nodes")
      ->check(CLI::ExistingFile);
  command.add_flag("--backup", options->has_backups,
                   "Back up all databases to the store's bucket wakedb-backup");
  command.add_option("--node-cpus", options->node_cpus, "FIRST-LAST: CPUs that the nodes share");
  command.add_option("--store-cpus", options->store_cpus, "FIRST-LAST: CPUs of the store");
  command.add_option("serve-flags", options->serve_arguments, "After '--': flags for every node")
      ->take_all();
  SetCommandAction(command, [options] { return RunDevCluster(*options); });
}

}  // namespace wakedb
