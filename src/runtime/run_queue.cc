#include "runtime/run_queue.h"

#include <algorithm>
#include <optional>

namespace wakedb {
namespace {

struct ClassPolicy {
  double weight;
  // A class keeps the worker for this long, so that its code stays in the CPU's caches.
  Duration turn_duration = 1ms;
  // The longest wait for admission, and the same after a request has recently exceeded it. The
  // first absorbs a burst. The second keeps a standing queue from delaying every admitted request.
  Duration max_wait = Duration::max();
  Duration max_overload_wait = Duration::max();
  // The shorter wait applies once requests have been refused for this long.
  Duration overload_delay{};
  // The least mean interval between admissions.
  Duration admission_interval{};
  // Started work may run this far beyond the share of the class, which later admissions repay.
  Duration credit{};
  // The credit applies only against a class that has had a backlog for this long. Other classes
  // finish their work within their share, and have the later queries of the slowest wakes.
  std::optional<Duration> credit_delay;

  Duration DivideByWeight(Duration duration) const {
    return std::chrono::duration_cast<Duration>(duration / weight);
  }
};

// By WorkClass. A read waits until its deadline: refusing it costs half as much as serving it,
// whereas waiting costs nothing and keeps its connection from sending more. Wakes are paced because
// their work arrives a store round trip after their admission.
constexpr std::array<ClassPolicy, kWorkClassCount> kPolicies{{
    {.weight = 64},
    {.weight = 5, .max_wait = 500ms, .max_overload_wait = 40ms, .credit = 20ms},
    {.weight = 16},
    {.weight = 8,
     .turn_duration = 200us,
     .max_wait = 450ms,
     .max_overload_wait = 60ms,
     .overload_delay = 3s,
     .admission_interval = 2ms,
     .credit = 20ms,
     .credit_delay = 50ms},
    {.weight = 4, .turn_duration = 0ms},
    {.weight = 0.125, .turn_duration = 0ms},
}};

constexpr int kAdmissionBurstCount = 64;
// A wake that waits this long shows a backlog. Wakes then start evenly, at about the rate at which
// the worker finishes them. Bursts would alternate with pauses in which the oldest wakes expire.
constexpr Duration kMinBacklogWait = 40ms;
constexpr Duration kBacklogDuration = 500ms;
// Replaces kMaxReadyTenantCount in a backlog. The ready work must outlast a store round trip.
constexpr size_t kMaxPacedReadyTenantCount = 16;
// The interval between admissions without any ready work, relative to the mean time of a wake. It
// grows by 1 up to that count.
constexpr double kMinPacingFactor = 0.6;
// Bounds the effect of takeovers, which use the time of wakes without an admission.
constexpr Duration kMaxRequestTime = 250ms;
constexpr int kRequestTimeSmoothing = 64;
// With ready work of this many tenants, a class admits nothing. A few busy tenants cannot block it.
constexpr size_t kMaxReadyTenantCount = 4;
constexpr size_t kMaxRequestCount = 16384;
constexpr Duration kOverloadDuration = 2s;
// What a lane may use in each round.
constexpr Duration kLaneQuantum = 50us;
// The kernel or a pause of the process can cause a longer time slice.
constexpr Duration kMaxCharge = 10ms;
// For how long after being idle a worker lets running fibers start requests.
constexpr Duration kDirectAdmissionDuration = 2ms;
constexpr Duration kSweepInterval = 2s;
constexpr size_t kMinSteadyReadsPerSweep = 100;

const ClassPolicy& GetPolicy(WorkClass work_class) {
  return kPolicies[std::to_underlying(work_class)];
}

// Keeps `list` sorted by `get_key`. It searches from the end, where most values belong.
template <typename List, typename KeyFunction>
void InsertSorted(List& list, typename List::reference value, KeyFunction get_key) {
  const auto predecessor = std::find_if(list.rbegin(), list.rend(), [&](const auto& other) {
    return get_key(other) <= get_key(value);
  });
  list.insert(predecessor.base(), value);
}

}  // namespace

void RunQueue::PushReady(Entry& entry) {
  AssignFlow(entry);
  Lane& lane = entry.flow_->ready;
  if (lane.entries.empty()) GetState(entry.tag.work_class).ready_lanes.push_back(lane);
  lane.entries.push_back(entry);
}

void RunQueue::PushRequest(Entry& entry, TimePoint now, TimePoint deadline,
                           TimePoint first_arrival_time) {
  AssignFlow(entry);
  ClassState& state = GetState(entry.tag.work_class);
  Flow& flow = *entry.flow_;
  Lane& lane = flow.requests;
  // A tenant may hold as many entries as remain free, so it cannot fill the queue alone.
  if (state.GetRequestCount() + lane.entries.size() >= kMaxRequestCount)
    return RefuseRequest(entry);
  entry.queue_time_ = now;
  entry.admission_deadline_ = deadline;
  entry.first_arrival_time_ = first_arrival_time;
  const bool is_new_lane = lane.entries.empty();
  lane.entries.push_back(entry);
  ++request_count_;
  if (entry.tag.work_class == WorkClass::kWake) {
    entry.wait_list_ = &state.busy_list;
    InsertSorted(state.busy_list.requests, entry,
                 [](const Entry& other) { return other.admission_deadline_; });
    if (!is_new_lane) return;
    return InsertSorted(state.request_lanes, lane, [](const Lane& other) {
      return other.entries.front().first_arrival_time_;
    });
  }
  // An equal share of a saturated worker is too small for the cold queries of a page load.
  const bool is_sparse = sparse_tenants_->RecordRequest(entry.tag.tenant, now);
  entry.wait_list_ = is_sparse ? &state.sparse_list : &state.busy_list;
  entry.wait_list_->requests.push_back(entry);
  if (!is_new_lane) {
    if (is_sparse || !flow.is_sparse) return;
    state.sparse_lanes.erase(state.sparse_lanes.iterator_to(lane));
  }
  flow.is_sparse = is_sparse;
  state.GetRequestLanes(is_sparse).push_back(lane);
}

bool RunQueue::QueueRunningFiber(Entry& entry, TimePoint now, TimePoint deadline) {
  entry.tag = current_work_tag;
  const ClassState& state = GetState(entry.tag.work_class);
  if (request_count_ > 0 || !state.ready_lanes.empty() || now < state.next_admission_time ||
      now - kDirectAdmissionDuration >= busy_start_time_) {
    PushRequest(entry, now, deadline);
    return true;
  }
  sparse_tenants_->RecordRequest(entry.tag.tenant, now);
  RecordAdmission(entry.tag.work_class, now, /*wait=*/{});
  entry.admission = Admission::kGranted;
  return false;
}

RunQueue::Entry* RunQueue::PopEntry(TimePoint now) {
  load_.UpdateUtilization(now, HasWakeBacklog(now));
  ClassState& previous = GetState(running_class_);
  previous.backlog_start_time =
      previous.CanRun(now) ? std::min(previous.backlog_start_time, now) : kNoDeadline;
  const bool has_work = is_turn_on_credit_ ? !previous.ready_lanes.empty() : previous.CanRun(now);
  if ((now >= turn_end_time_ || !has_work) && !StartTurn(now)) return nullptr;
  ClassState& state = GetState(running_class_);
  const bool has_just_admitted = std::exchange(state.has_just_admitted, false);
  const size_t max_ready_count = running_class_ == WorkClass::kWake && HasWakeBacklog(now)
                                     ? kMaxPacedReadyTenantCount
                                     : kMaxReadyTenantCount;
  if (!is_turn_on_credit_ && state.CanAdmit(now) &&
      state.ready_lanes.size() < (has_just_admitted ? 1 : max_ready_count)) {
    Entry& request = SelectLane(state.SelectRequestLanes()).entries.front();
    if (request.flow_->ready.entries.empty()) {
      UnlinkRequest(request);
      RecordAdmission(running_class_, now, now - request.queue_time_);
      request.admission =
          now < request.admission_deadline_ ? Admission::kGranted : Admission::kRefused;
      state.has_just_admitted = true;
      running_flow_ = request.flow_;
      return &request;
    }
  }
  Lane& lane = SelectLane(state.ready_lanes);
  Entry& entry = lane.entries.front();
  lane.entries.pop_front();
  if (lane.entries.empty()) state.ready_lanes.pop_front();
  running_flow_ = entry.flow_;
  return &entry;
}

void RunQueue::ChargeTimeSlice(Duration duration) {
  duration = std::min(duration, kMaxCharge);
  ClassState& state = GetState(running_class_);
  state.virtual_time += GetPolicy(running_class_).DivideByWeight(duration);
  state.used_time += duration;
  if (!running_flow_->is_sparse) {
    state.sparse_debt = std::max(state.sparse_debt - duration, -kMaxCharge);
  } else if (running_flow_->requests.debt < kMaxCharge) {
    // An open transaction needs no further admission, and must not use up the sparse tenants' time.
    state.sparse_debt = std::min(state.sparse_debt + duration, kMaxCharge);
  }
  if (running_class_ != WorkClass::kIdle) load_.AddBusyTime(duration);
  for (Lane* lane : {&running_flow_->ready, &running_flow_->requests})
    lane->debt = std::min(lane->debt + duration, kMaxCharge);
  // Time slices that started requests are repaid in the rotation of requests alone.
  if (state.has_just_admitted) running_flow_->ready.debt = {};
}

TimePoint RunQueue::GetNextRunTime(TimePoint now) const {
  TimePoint time = kNoDeadline;
  for (const ClassState& state : classes_) {
    if (state.CanRun(now)) return TimePoint::min();
    if (state.GetRequestCount() > 0) time = std::min(time, state.next_admission_time);
  }
  return time;
}

// Rotates `lanes` until the first one has time left in its round.
RunQueue::Lane& RunQueue::SelectLane(List<Lane>& lanes) {
  if (lanes.size() == 1) lanes.front().debt = {};
  while (lanes.front().debt >= kLaneQuantum) {
    lanes.front().debt -= kLaneQuantum;
    lanes.splice(lanes.end(), lanes, lanes.begin());
  }
  return lanes.front();
}

void RunQueue::AssignFlow(Entry& entry) {
  ClassState& state = GetState(entry.tag.work_class);
  state.virtual_time = std::max(state.virtual_time, virtual_time_);
  entry.flow_ =
      entry.tag.tenant == TenantId::kNone ? &state.untagged_flow : &state.flows[entry.tag.tenant];
  entry.flow_->is_recently_used = true;
}

void RunQueue::UnlinkRequest(Entry& entry) {
  ClassState& state = GetState(entry.tag.work_class);
  Lane& lane = entry.flow_->requests;
  lane.entries.erase(lane.entries.iterator_to(entry));
  List<Lane>& lanes = state.GetRequestLanes(entry.flow_->is_sparse);
  if (lane.entries.empty()) lanes.erase(lanes.iterator_to(lane));
  entry.wait_list_->requests.erase(entry.wait_list_->requests.iterator_to(entry));
  --request_count_;
}

// The response must not wait behind the work that caused the refusal.
void RunQueue::RefuseRequest(Entry& entry) {
  entry.admission = Admission::kRefused;
  const WorkTag tag = std::exchange(entry.tag, {});
  PushReady(entry);
  entry.tag = tag;
}

void RunQueue::RecordAdmission(WorkClass work_class, TimePoint now, Duration wait) {
  if (work_class == WorkClass::kRead) ++read_count_;
  const Duration interval = GetPolicy(work_class).admission_interval;
  if (interval == Duration::zero()) return;
  ClassState& state = GetState(work_class);
  const Duration request_time = std::min(std::exchange(state.used_time, {}), kMaxRequestTime);
  state.mean_request_time += (request_time - state.mean_request_time) / kRequestTimeSmoothing;
  if (wait >= kMinBacklogWait || now < state.busy_list.overload_end_time)
    wake_backlog_end_time_ = now + kBacklogDuration;
  TimePoint& next_time = state.next_admission_time;
  if (HasWakeBacklog(now)) {
    const double factor = kMinPacingFactor +
                          static_cast<double>(state.ready_lanes.size()) / kMaxPacedReadyTenantCount;
    const Duration paced_interval =
        std::max(interval, std::chrono::round<Duration>(state.mean_request_time * factor));
    next_time = std::max(next_time, now - 2 * paced_interval) + paced_interval;
  } else {
    next_time = std::max(next_time, now - (kAdmissionBurstCount - 1) * interval) + interval;
  }
}

bool RunQueue::StartTurn(TimePoint now) {
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kSweepInterval;
    EraseUnusedFlows();
    if (std::exchange(read_count_, 0) >= kMinSteadyReadsPerSweep &&
        GetState(WorkClass::kRead).flows.size() > 1)
      steady_reads_end_time_ = now + 2 * kSweepInterval;
  }
  for (size_t index = 0; index < kWorkClassCount && request_count_ > 0; ++index) {
    for (WaitList* list : {&classes_[index].busy_list, &classes_[index].sparse_list})
      RefuseExpiredRequests(static_cast<WorkClass>(index), *list, now);
  }
  const ClassState* selected = nullptr;
  Duration selected_time = Duration::max();
  for (size_t index = 0; index < kWorkClassCount; ++index) {
    if (!classes_[index].CanRun(now) || classes_[index].virtual_time >= selected_time) continue;
    selected = &classes_[index];
    selected_time = selected->virtual_time;
  }
  busy_start_time_ = selected ? std::min(busy_start_time_, now) : kNoDeadline;
  if (!selected) {
    // A worker with time to spare is not overloaded.
    for (ClassState& state : classes_) {
      if (state.GetRequestCount() == 0)
        state.busy_list.overload_end_time = state.sparse_list.overload_end_time = TimePoint::min();
    }
    return false;
  }
  running_class_ = static_cast<WorkClass>(selected - classes_.data());
  virtual_time_ = std::max(virtual_time_, selected_time);
  is_turn_on_credit_ = false;
  for (const WorkClass work_class : {WorkClass::kWake, WorkClass::kCommit}) {
    const ClassState& state = GetState(work_class);
    const ClassPolicy& policy = GetPolicy(work_class);
    // A burst of commits must not delay their own replication.
    if (running_class_ == WorkClass::kNode || &state == selected || state.ready_lanes.empty() ||
        state.virtual_time - policy.DivideByWeight(policy.credit) >= selected_time) {
      continue;
    }
    if (policy.credit_delay && now - *policy.credit_delay < selected->backlog_start_time) continue;
    running_class_ = work_class;
    is_turn_on_credit_ = true;
  }
  turn_end_time_ = now + GetPolicy(running_class_).turn_duration;
  return true;
}

void RunQueue::RefuseExpiredRequests(WorkClass work_class, WaitList& list, TimePoint now) {
  const ClassState& state = GetState(work_class);
  const ClassPolicy& policy = GetPolicy(work_class);
  while (!list.requests.empty()) {
    Entry& oldest = list.requests.front();
    const bool is_overloaded = now < list.overload_end_time;
    const bool is_wait_short = is_overloaded && now >= list.overload_start_time;
    const bool exceeds_max_wait =
        now - oldest.queue_time_ >= (is_wait_short ? policy.max_overload_wait : policy.max_wait);
    const bool is_before_deadline = now < oldest.admission_deadline_;
    if (!exceeds_max_wait && is_before_deadline) return;
    const size_t waiting_tenant_count = state.request_lanes.size() + state.sparse_lanes.size();
    const bool is_contended =
        is_overloaded ||
        std::max(state.ready_lanes.size(), waiting_tenant_count) >= kMaxReadyTenantCount;
    UnlinkRequest(oldest);
    if (!is_contended && is_before_deadline) {
      // It has waited for its own database, whose write queue is bounded and costs no CPU time.
      oldest.admission = Admission::kGranted;
      PushReady(oldest);
      continue;
    }
    if (exceeds_max_wait && is_contended) {
      if (!is_overloaded) list.overload_start_time = now + policy.overload_delay;
      list.overload_end_time = now + kOverloadDuration;
    }
    RefuseRequest(oldest);
  }
}

void RunQueue::EraseUnusedFlows() {
  for (ClassState& state : classes_) {
    absl::erase_if(state.flows, [](auto& entry) {
      Flow& flow = entry.second;
      return !std::exchange(flow.is_recently_used, false) && flow.ready.entries.empty() &&
             flow.requests.entries.empty();
    });
  }
}

}  // namespace wakedb
