#pragma once

// The sessions of a fleet whose databases sleep and wake many times, as a pure function of a seed.

#include <vector>

#include "base/time.h"
#include "bench/dataset/operation.h"

namespace wakedb::bench {

struct ReturningFleetOptions {
  size_t database_count = 1000;
  // Sessions per second, timers included.
  double rate = 20;
  // The least time between two visits to one database, so that it sleeps between them.
  double min_gap_seconds = 5;
  double warmup_seconds = 300;
  double seconds = 300;
};

struct SessionStep {
  OperationKind kind = OperationKind::kPrimaryKeyLookup;
  uint64_t key = 0;
  // Whether no earlier step of the database had this key.
  bool is_new_key = false;
  bool is_interactive = false;
  // After the previous step's answer.
  Duration think_time{};
};

// One awake period. Its first step wakes the database.
struct PlannedSession {
  size_t database_index = 0;
  Duration start_time{};
  bool is_timer = false;
  std::vector<SessionStep> steps;
};

// Returns the sessions of the warm-up and the measurement, by start time.
std::vector<PlannedSession> PlanReturningFleet(const ReturningFleetOptions& options, uint64_t seed);

// Returns the share of `sessions` that belongs to the busiest fifth of `database_count` databases.
double ComputeBusiestFifthShare(const std::vector<PlannedSession>& sessions, size_t database_count);

}  // namespace wakedb::bench
