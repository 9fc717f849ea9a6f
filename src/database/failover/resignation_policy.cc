#include "database/failover/resignation_policy.h"

#include <algorithm>

namespace wakedb {

void ResignationPolicy::RecordRound(const HealthRound& round, TimePoint now) {
  faulty_count_ =
      std::clamp(faulty_count_ + (round.is_faulty ? 1 : -1), 0, kConfirmationRoundCount);
  // A single stalled request does not restart the probation.
  if (round.is_faulty && faulty_count_ > 1) fault_time_ = now;
  if (!has_resigned_) {
    if (faulty_count_ < kConfirmationRoundCount) return;
    has_resigned_ = true;
    probation_ = now < relapse_end_time_ ? std::min(2 * probation_, kMaxProbation) : kMinProbation;
    return;
  }
  lone_count_ = round.serving_peer_count == 0 ? lone_count_ + 1 : 0;
  const bool is_needed = 2 * round.serving_peer_count < round.peer_count + 1;
  // A faulty node is better than none. The rounds let a sound one return first.
  if (round.is_faulty ? lone_count_ >= kConfirmationRoundCount
                      : is_needed || now - fault_time_ >= probation_) {
    has_resigned_ = false;
    faulty_count_ = lone_count_ = 0;
    relapse_end_time_ = now + kMaxProbation;
  }
}

}  // namespace wakedb
