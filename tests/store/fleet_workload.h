#pragma once

// A simulated fleet's store traffic, without SQLite: open-loop wakes and commits on one bucket.

#include <string>
#include <vector>

#include "store/scheduled_store.h"
#include "tests/store/link_limited_store.h"

namespace wakedb {

struct FleetWorkload {
  uint64_t seed = 1;
  std::string profile = "standard";
  StoreSchedulerOptions scheduler;
  size_t node_count = 24;
  Duration duration = 20s;
  // A wake is a chain of serial rounds of parallel GETs. Beside it run a claim (a kQuery PUT) and
  // another database's flush (two kFlush PUTs).
  double wakes_per_second = 417;
  // Otherwise five query classes are mixed, with 26 GETs per wake on average.
  bool only_index_lookups = false;
  double commits_per_second = 2000;
  // Each node's link from the store.
  std::optional<LinkOptions> link;
  // Whether all nodes are behind one such link.
  bool shares_link = false;
  // A phase of 5 s at this wake rate comes first, unless it is 0.
  double warm_up_wakes_per_second = 0;
  // A phase with another wake rate that precedes `duration`, and is excluded from the result.
  Duration initial_duration{};
  double initial_wakes_per_second = 0;
  // The profile of that phase, if it differs.
  std::optional<std::string> initial_profile;
  // Further wakes whose blocks are all in one object.
  double hot_wakes_per_second = 0;
  // Like forks of one database with random keys: parallel rounds are three times as wide and have
  // priority kQuery, and all blocks are in 31 objects, of which the fullest partition has 5.
  bool reads_few_objects = false;
};

struct LatencySamples {
  double GetQuantileMs(double quantile) const;

  std::vector<Duration> successes;
  size_t failure_count = 0;
};

struct FleetResult {
  LatencySamples wakes;
  LatencySamples first_rounds;
  LatencySamples index_lookups;
  LatencySamples joins;
  // The time until a wake failed.
  LatencySamples refusals;
  LatencySamples commits;
  LatencySamples claims;
  LatencySamples flushes;
  // The GETs that successful wakes needed.
  double useful_gets_per_second = 0;
  double gets_per_second = 0;
  double get_bytes_per_second = 0;
  double puts_per_second = 0;
  LatencySamples hot_wakes;
  // GET attempts that timed out on a link. Each would close a connection.
  size_t timeout_count = 0;
};

FleetResult RunFleetWorkload(const FleetWorkload& workload);

}  // namespace wakedb
