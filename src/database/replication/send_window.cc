#include "database/replication/send_window.h"

#include <algorithm>

namespace wakedb {
namespace {

constexpr size_t kMinLimitBytes = 64 * kKiB;
constexpr size_t kMaxLimitBytes = 16 * kMiB;

}  // namespace

void SendWindow::RecordSend(Lsn last_lsn, size_t size, TimePoint now, uint64_t fragment_count) {
  const std::pair position(last_lsn, fragment_count);
  unreported_.push_back(
      {last_lsn, fragment_count, size, now, std::exchange(last_position_, position) != position});
  unreported_bytes_ += size;
}

void SendWindow::RecordReport(Lsn applied_lsn, TimePoint now, Duration& min_round_trip,
                              uint64_t fragment_count) {
  const size_t previous_bytes = unreported_bytes_;
  Duration round_trip{};
  for (; !unreported_.empty() && unreported_.front().last_lsn <= applied_lsn &&
         unreported_.front().fragment_count <= fragment_count;
       unreported_.pop_front()) {
    if (unreported_.front().has_records) round_trip = now - unreported_.front().send_time;
    unreported_bytes_ -= unreported_.front().size;
  }
  if (round_trip == Duration::zero()) return;

  min_round_trip = std::min(min_round_trip, round_trip);
  const Duration target_round_trip = min_round_trip + tolerated_delay_;
  first_delayed_time_ =
      round_trip > target_round_trip ? std::min(first_delayed_time_, now) : kNoDeadline;
  if (round_trip > target_round_trip) {
    // A queue persists, whereas a stall of either node delays only the reports during it.
    if (now - first_delayed_time_ < 2 * tolerated_delay_) return;
    has_seen_queueing_ = true;
    // What the link delivers in the target round trip.
    limit_bytes_ =
        static_cast<size_t>(previous_bytes * ToSeconds(target_round_trip) / ToSeconds(round_trip));
  } else if (2 * previous_bytes > limit_bytes_) {
    limit_bytes_ += (previous_bytes - unreported_bytes_) / (has_seen_queueing_ ? 4 : 1);
  }
  limit_bytes_ = std::clamp(limit_bytes_, kMinLimitBytes, kMaxLimitBytes);
}

Duration SendWindow::GetLag(TimePoint now) const {
  return unreported_.empty() ? Duration::zero() : now - unreported_.front().send_time;
}

}  // namespace wakedb
