#pragma once

#include "tests/simulation/simulator/workload.h"

namespace wakedb {

struct SeedOutcome {
  // Empty if every promise held.
  std::vector<std::string> violations;
  EventCounts event_counts;
  // Of every scheduling decision.
  uint64_t trace_hash = 0;

  bool operator==(const SeedOutcome&) const = default;
};

// The seeds 1, 1 + kDriverSeedStep, ... have models of drivers on HTTP instead of direct sessions.
inline constexpr uint64_t kDriverSeedStep = 4;

// The seeds 3, 3 + kTransactionSeedStep, ... also run a TransactionWorkload.
inline constexpr uint64_t kTransactionSeedStep = 8;

// The seeds 7, 7 + kFleetSeedStep, ... also run RunFleetWorkload().
inline constexpr uint64_t kFleetSeedStep = 8;

// Runs a cluster under the settings, workload and faults that `seed` selects. It leaks what the
// cluster's fibers own. `prints_log` prints the nodes' and clients' log with simulated times.
SeedOutcome SimulateSeed(uint64_t seed, bool prints_log = false,
                         ClientDefect client_defect = ClientDefect::kNone);

}  // namespace wakedb
