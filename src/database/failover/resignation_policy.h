#pragma once

#include "base/time.h"

namespace wakedb {

// What one round of checks has found.
struct HealthRound {
  // This node fails at something at which most nodes of its region succeed.
  bool is_faulty = false;
  // The other active nodes of the region, and those of them that have not resigned.
  size_t peer_count = 0;
  size_t serving_peer_count = 0;
};

// Decides when a node resigns and when it returns. It does no I/O. journal/resignation.md explains
// the rules.
class ResignationPolicy {
 public:
  static constexpr int kConfirmationRoundCount = 4;
  static constexpr Duration kMinProbation = 5s;
  static constexpr Duration kMaxProbation = 10min;

  void RecordRound(const HealthRound& round, TimePoint now);
  bool HasResigned() const { return has_resigned_; }
  bool SuspectsFault() const { return has_resigned_ || faulty_count_ > 0; }

 private:
  bool has_resigned_ = false;
  // Rounds with a fault minus rounds without one.
  int faulty_count_ = 0;
  // Consecutive rounds without a serving peer, since the resignation.
  int lone_count_ = 0;
  TimePoint fault_time_;
  // How long the node must be without a fault before it returns.
  Duration probation_{};
  // A resignation before this time doubles the probation.
  TimePoint relapse_end_time_ = TimePoint::min();
};

}  // namespace wakedb
