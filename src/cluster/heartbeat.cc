#include "cluster/heartbeat.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "store/store_monitor.h"

namespace wakedb {

constexpr int kMaxAttemptsPerInterval = 4;

Duration GetMaxHeartbeatTimeout(ObjectStore& store, Duration failure_timeout) {
  const StoreMonitor* const monitor = store.GetMonitor();
  return monitor ? std::max(failure_timeout, monitor->GetBaseTimeout()) : failure_timeout;
}

HeartbeatWriter::HeartbeatWriter(ObjectStore& store, const NodeInfo& node,
                                 const MembershipOptions& options,
                                 ConfirmationHandler handle_confirmation)
    : store_(store),
      key_(MakeHeartbeatKey(node.region, node.id)),
      incarnation_(node.incarnation),
      options_(options),
      handle_confirmation_(std::move(handle_confirmation)),
      request_timeout_(options.heartbeat_interval),
      // Wall time orders incarnations when the earlier heartbeat is deleted or in another region.
      generation_(GetWallTime().time_since_epoch().count()),
      next_heartbeat_{.node = node} {}

Status HeartbeatWriter::WriteFirstHeartbeat(TimePoint deadline) {
  while (true) {
    const TimePoint retry_time = GetTime() + options_.heartbeat_interval / kMaxAttemptsPerInterval;
    Status status = WriteHeartbeat();
    if (status || std::max(retry_time, GetTime()) >= deadline) return status;
    SleepUntil(retry_time);
  }
}

bool HeartbeatWriter::WriteHeartbeats() {
  static auto& failures =
      RegisterCounter("wakedb_heartbeat_failures_total", "Failed attempts to write a heartbeat.");
  TimePoint start_time = GetTime();
  std::unique_lock lock(mutex_);
  while (!ended_) {
    changed_.WaitUntil(lock, start_time + options_.heartbeat_interval,
                       [&] { return has_urgent_change_; });
    lock.unlock();
    start_time = GetTime();
    const Status status = WriteHeartbeat();
    const bool is_replaced = status.HasError(ErrorCode::kFenced);
    if (!status) {
      failures.Increment();
      spdlog::log(is_replaced ? spdlog::level::err : spdlog::level::debug,
                  "heartbeat_failed error={:?}", status.error().message);
      SleepUntil(start_time + options_.heartbeat_interval / kMaxAttemptsPerInterval);
    }
    lock.lock();
    has_urgent_change_ |= !status;
    ended_ = is_replaced || confirmed_heartbeat_.state == NodeState::kDown;
  }
  changed_.NotifyAll();
  return confirmed_heartbeat_.state == NodeState::kDown;
}

void HeartbeatWriter::SetReachability(ReachabilityReport report) {
  const std::lock_guard lock(mutex_);
  ReachabilityReport& current = next_heartbeat_.reachability;
  if (report.silent_nodes != current.silent_nodes ||
      report.refusing_nodes != current.refusing_nodes) {
    has_urgent_change_ = true;
    changed_.NotifyAll();
  }
  current = std::move(report);
}

Status HeartbeatWriter::PublishChange(const std::function<void(Heartbeat&)>& change,
                                      TimePoint deadline) {
  std::unique_lock lock(mutex_);
  change(next_heartbeat_);
  has_urgent_change_ = true;
  changed_.NotifyAll();
  const uint64_t last_sequence = next_heartbeat_.sequence;
  const auto is_stored = [&] { return confirmed_heartbeat_.sequence > last_sequence; };
  changed_.WaitUntil(lock, deadline, [&] { return ended_ || is_stored(); });
  if (is_stored()) return {};
  if (ended_) return MakeError(ErrorCode::kFenced, "this process no longer writes {}", key_);
  return MakeError(ErrorCode::kTimeout, "heartbeat {} was not stored before the deadline", key_);
}

Status HeartbeatWriter::WriteHeartbeat() {
  if (!condition_) {
    // A stalled request is abandoned early, but a uniformly slow store gets longer timeouts.
    request_timeout_ =
        std::min(2 * request_timeout_, GetMaxHeartbeatTimeout(store_, options_.failure_timeout));
    RETURN_IF_ERROR(ReadCondition());
  }
  std::unique_lock lock(mutex_);
  has_urgent_change_ = false;
  ++next_heartbeat_.sequence;
  Heartbeat heartbeat = next_heartbeat_;
  lock.unlock();
  heartbeat.generation = generation_;
  heartbeat.wall_time = GetWallTime();

  const TimePoint start_time = GetTime();
  const PutCondition condition = *std::exchange(condition_, std::nullopt);
  ASSIGN_OR_RETURN(std::string etag, store_.PutObject(key_, ShareBytes(EncodeObject(heartbeat)),
                                                      condition, MakeStoreContext()));
  condition_ = PutCondition::RequireEtag(std::move(etag));
  request_timeout_ = std::max(options_.heartbeat_interval, 2 * (GetTime() - start_time));
  ConfirmHeartbeat(heartbeat);
  return {};
}

Status HeartbeatWriter::ReadCondition() {
  const auto object = store_.GetObject(key_, std::nullopt, MakeStoreContext());
  if (object.HasError(ErrorCode::kNotFound)) {
    condition_ = PutCondition::RequireAbsent();
    return {};
  }
  RETURN_IF_ERROR(object);
  // A heartbeat holds nothing durable, so a damaged one is overwritten.
  const Heartbeat stored = DecodeObject<Heartbeat>(object->bytes, key_).value_or(Heartbeat());
  if (stored.node.incarnation == incarnation_ && stored.generation == generation_) {
    ConfirmHeartbeat(stored);
  } else if (confirmed_heartbeat_.sequence == 0) {
    generation_ = std::max(generation_, stored.generation + 1);
    predecessor_ = stored;
  } else if (stored.generation > generation_) {
    return MakeError(ErrorCode::kFenced, "a newer process at {} uses node id {}",
                     stored.node.peer_address.ToString(), stored.node.id);
  }
  condition_ = PutCondition::RequireEtag(object->etag);
  return {};
}

void HeartbeatWriter::ConfirmHeartbeat(const Heartbeat& heartbeat) {
  handle_confirmation_(heartbeat);
  const std::lock_guard lock(mutex_);
  confirmed_heartbeat_ = heartbeat;
  changed_.NotifyAll();
}

StoreContext HeartbeatWriter::MakeStoreContext() const {
  return {.deadline = GetTime() + request_timeout_,
          .priority = StorePriority::kCommit,
          .proves_liveness = true};
}

}  // namespace wakedb
