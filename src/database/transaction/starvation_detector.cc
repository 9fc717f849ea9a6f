#include "database/transaction/starvation_detector.h"

#include <absl/container/inlined_vector.h>

#include <bit>

#include "base/checksum.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

constexpr uint32_t kMinLossCount = 3;
constexpr Duration kMinLossDuration = 1s;
// Long enough for the loser's next attempt, and for its delay before that.
constexpr Duration kMinLockDuration = 2s;
constexpr Duration kMaxLockDuration = 30s;
constexpr Duration kEntryLifetime = 1min;
constexpr size_t kMaxEntryCount = 2048;
constexpr size_t kMaxValueKeyCount = 6;

using ProgramKeys = absl::InlinedVector<uint64_t, kMaxValueKeyCount + 2>;

bool IsLiteral(Token token) { return absl::ascii_isdigit(token.text[0]) || token.text[0] == '\''; }

// Parameters, signs and separators. Their number depends on the values, as in an IN list.
bool IsValueSyntax(Token token) { return std::string_view("?$@:#,().+-").contains(token.text[0]); }

// A program's *shape* is its text without comments and values. The keys cover the shape with all
// values, with each of the first ones, and with none, in this order. So another attempt has a key
// of the last one whichever values change, and transactions on other rows rarely have all its keys.
ProgramKeys ComputeKeys(const Program& program) {
  uint64_t shape_checksum = 0;
  ProgramKeys keys(1);
  const auto add_value = [&](std::string_view bytes) {
    keys.front() = ComputeChecksum(bytes, keys.front());
    if (keys.size() <= kMaxValueKeyCount) keys.push_back(ComputeChecksum(bytes, keys.size()));
  };
  for (const Step& step : program.steps) {
    Tokenizer tokenizer(step.sql);
    for (Token token; !(token = tokenizer.ReadToken()).text.empty();) {
      if (IsLiteral(token)) {
        add_value(token.text);
      } else if (!IsValueSyntax(token)) {
        shape_checksum = ComputeChecksum(token.text, shape_checksum);
      }
    }
    for (const Value& value : step.positional_arguments) add_value(SerializeValue(value));
    for (const auto& [name, value] : step.named_arguments) add_value(SerializeValue(value));
  }
  // Without a value, the first key is that of the shape.
  if (keys.size() > 1) keys.push_back(0);
  for (uint64_t& key : keys) key ^= shape_checksum;
  return keys;
}

}  // namespace

size_t StarvationDetector::ClassifyAge(Duration age) {
  // The classes start at 0, 16 ms, 64 ms, and so on.
  const size_t bit_count = std::bit_width(static_cast<uint64_t>(std::max(age, {}) / 16ms));
  return std::min((bit_count + 1) / 2, Entry().losses.size() - 1);
}

void StarvationDetector::RecordConflict(const Program& program, Duration age) {
  const ProgramKeys keys = ComputeKeys(program);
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
  bool is_protected = false;
  for (const uint64_t key : keys) {
    Entry& entry = entries_[key];
    if (now - kEntryLifetime > entry.last_conflict_time) entry = {};
    entry.last_conflict_time = now;
    Losses& losses = entry.losses[ClassifyAge(age)];
    if (losses.count++ == 0) losses.first_time = now;
    if (losses.count < kMinLossCount || now - losses.first_time < kMinLossDuration) continue;
    losses = {};
    // A later key would make transactions on other rows take the lock too.
    if (std::exchange(is_protected, true)) continue;
    entry.lock_time = now + std::clamp(2 * age, kMinLockDuration, kMaxLockDuration);
    max_lock_time_ = std::max(max_lock_time_.load(), entry.lock_time);
  }
}

void StarvationDetector::RecordUpgrade(const TransactionLog& log, Duration age) {
  if (GetTime() - kEntryLifetime > last_conflict_time_.load()) return;
  for (const RecordedProgram& recorded : log.programs) {
    const ProgramKeys keys = ComputeKeys(recorded.program);
    const std::lock_guard lock(mutex_);
    for (const uint64_t key : keys) {
      if (const auto entry = entries_.find(key); entry != entries_.end())
        std::fill_n(entry->second.losses.begin(), ClassifyAge(age) + 1, Losses());
    }
  }
}

bool StarvationDetector::NeedsWriteLock(const Program& program) {
  if (!HasStarvingProgram()) return false;
  const ProgramKeys keys = ComputeKeys(program);
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(keys, [&](uint64_t key) {
    const auto entry = entries_.find(key);
    return entry != entries_.end() && GetTime() < entry->second.lock_time;
  });
}

}  // namespace wakedb
