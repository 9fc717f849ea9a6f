#include "storage/pack/pack_recycler.h"

#include "storage/pack/wake_packs.h"

namespace wakedb {
namespace {

constexpr double kBurstSeconds = 4;
// Longer than a round of a query, or the pause between the queries of one page load.
constexpr Duration kMinIdleTime = 500ms;
constexpr size_t kMaxCandidatesPerPack = 8;
constexpr size_t kMaxCandidateCount = 16384;

}  // namespace

PackRecycler::PackRecycler(size_t growth_bytes_per_second)
    : growth_bytes_per_second_(growth_bytes_per_second),
      max_credit_bytes_(kBurstSeconds * growth_bytes_per_second),
      credit_bytes_(max_credit_bytes_) {}

void PackRecycler::AddPack(std::weak_ptr<WakePacks> packs, size_t size_bytes) {
  std::unique_lock lock(mutex_);
  const TimePoint now = GetTime();
  const double earned_bytes =
      growth_bytes_per_second_ * ToSeconds(now - std::exchange(credit_time_, now));
  credit_bytes_ = std::clamp(credit_bytes_ + earned_bytes, 0.0, max_credit_bytes_) - size_bytes;
  while (!candidates_.empty() &&
         (candidates_.front().expired() || candidates_.size() >= kMaxCandidateCount)) {
    candidates_.pop_front();
  }
  candidates_.push_back(std::move(packs));
  for (size_t i = 0; i < kMaxCandidatesPerPack && credit_bytes_ < 0 && !candidates_.empty(); ++i) {
    const std::weak_ptr<WakePacks> candidate = std::move(candidates_.front());
    candidates_.pop_front();
    // Both the eviction and the candidate's destructor call ReturnBytes().
    lock.unlock();
    bool is_in_use = false;
    if (const auto owner = candidate.lock()) is_in_use = !owner->EvictIfIdle(now - kMinIdleTime);
    lock.lock();
    if (is_in_use) candidates_.push_back(candidate);
  }
}

void PackRecycler::ReturnBytes(size_t size_bytes) {
  const std::lock_guard lock(mutex_);
  credit_bytes_ += size_bytes;
}

}  // namespace wakedb
