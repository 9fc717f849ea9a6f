#include "database/transaction/starvation_detector.h"

#include <bit>

#include "base/checksum.h"

namespace wakedb {
namespace {

constexpr uint32_t kMinLossCount = 3;
constexpr Duration kMinLossDuration = 1s;
// Long enough for the loser's next attempt, and for its delay before that.
constexpr Duration kMinLockDuration = 2s;
constexpr Duration kMaxLockDuration = 30s;
constexpr Duration kEntryLifetime = 1min;
constexpr size_t kMaxEntryCount = 1024;

std::array<uint64_t, 2> ComputeKeys(const Program& program) {
  uint64_t text_key = 0;
  for (const Step& step : program.steps) text_key = ComputeChecksum(step.sql, text_key);
  return {text_key, ComputeChecksum(SerializeValue(program))};
}

}  // namespace

size_t StarvationDetector::ClassifyAge(Duration age) {
  // The classes start at 0, 16 ms, 64 ms, and so on.
  const size_t bit_count = std::bit_width(static_cast<uint64_t>(std::max(age, {}) / 16ms));
  return std::min((bit_count + 1) / 2, Entry().losses.size() - 1);
}

void StarvationDetector::RecordConflict(const Program& program, Duration age) {
  const std::array keys = ComputeKeys(program);
  const TimePoint now = GetTime();
  const std::lock_guard lock(mutex_);
  last_conflict_time_ = now;
  if (entries_.size() >= kMaxEntryCount) {
    // Keeps the newer half.
    std::vector<TimePoint> times;
    for (const auto& [key, entry] : entries_) times.push_back(entry.last_conflict_time);
    const auto median = times.begin() + times.size() / 2;
    std::ranges::nth_element(times, median);
    absl::erase_if(entries_,
                   [&](const auto& item) { return item.second.last_conflict_time <= *median; });
  }
  for (const uint64_t key : keys) {
    Entry& entry = entries_[key];
    if (now - kEntryLifetime > entry.last_conflict_time) entry = {};
    entry.last_conflict_time = now;
    Losses& losses = entry.losses[ClassifyAge(age)];
    if (losses.count++ == 0) losses.first_time = now;
    if (losses.count < kMinLossCount || now - losses.first_time < kMinLossDuration) continue;
    entry.lock_time = now + std::clamp(2 * age, kMinLockDuration, kMaxLockDuration);
    max_lock_time_ = std::max(max_lock_time_.load(), entry.lock_time);
    losses = {};
  }
}

void StarvationDetector::RecordUpgrade(const TransactionLog& log, Duration age) {
  if (GetTime() - kEntryLifetime > last_conflict_time_.load()) return;
  for (const RecordedProgram& recorded : log.programs) {
    const std::array keys = ComputeKeys(recorded.program);
    const std::lock_guard lock(mutex_);
    for (const uint64_t key : keys) {
      if (const auto entry = entries_.find(key); entry != entries_.end())
        std::fill_n(entry->second.losses.begin(), ClassifyAge(age) + 1, Losses());
    }
  }
}

bool StarvationDetector::NeedsWriteLock(const Program& program) {
  if (!HasStarvingProgram()) return false;
  const std::array keys = ComputeKeys(program);
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(keys, [&](uint64_t key) {
    const auto entry = entries_.find(key);
    return entry != entries_.end() && GetTime() < entry->second.lock_time;
  });
}

}  // namespace wakedb
