#include "cluster/suspect_tracker.h"

#include <spdlog/spdlog.h>

namespace wakedb {

void SuspectTracker::SetHandler(Membership::SuspectHandler handler) {
  const std::lock_guard lock(mutex_);
  handler_ = std::move(handler);
}

bool SuspectTracker::RefreshSuspects(FailureDetector& detector, std::string_view region) {
  SuspicionTimes times;
  bool has_new_suspect = false;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, member] : detector.GetMembers()) {
    if (member.node->region != region || !detector.IsUnresponsive(member)) continue;
    if (times.insert(suspicion_times_.extract(id)).inserted) continue;
    times[id] = GetTime();
    has_new_suspect = true;
    spdlog::info("node_suspected node={}", id);
    if (!handler_) continue;
    const std::vector<StreamId>& stream_ids = member.heartbeat.stream_ids;
    for (const StreamId stream_id : stream_ids) {
      const SuspectedStream stream{member.node, stream_id, member.refusal_sequence.has_value(),
                                   stream_ids.size() == 1 ? member.next_slot : std::nullopt};
      SpawnFiberOnAnyWorker(std::bind_front(handler_, stream));
    }
  }
  const bool has_former_suspect = !suspicion_times_.empty();
  if (has_former_suspect) changed_.NotifyAll();
  suspicion_times_ = std::move(times);
  has_suspects_ = !suspicion_times_.empty();
  return has_new_suspect || has_former_suspect;
}

bool SuspectTracker::IsSuspect(std::string_view node_id) const {
  if (!has_suspects_) return false;
  const std::lock_guard lock(mutex_);
  return suspicion_times_.contains(node_id);
}

void SuspectTracker::WaitWhileSuspect(std::string_view node_id, Duration max_duration,
                                      TimePoint deadline) {
  std::unique_lock lock(mutex_);
  const auto entry = suspicion_times_.find(node_id);
  if (entry == suspicion_times_.end()) return;
  changed_.WaitUntil(
      lock, std::min(deadline, entry->second + max_duration),
      [&]() ABSL_NO_THREAD_SAFETY_ANALYSIS { return !suspicion_times_.contains(node_id); });
}

}  // namespace wakedb
