#pragma once

#include <cmath>
#include <functional>
#include <memory>
#include <vector>

#include "runtime/sync.h"
#include "runtime/worker_load.h"
#include "store/attempt_limiter.h"
#include "store/hedge_policy.h"
#include "store/load_shedder.h"
#include "store/scale_duration.h"
#include "store/store_metrics.h"
#include "store/store_monitor.h"

namespace wakedb {

template <typename T>
struct StoreRequestPlan {
  StoreOperation operation;
  std::string key;
  StoreContext context;
  // The bytes that an attempt moves, if known.
  std::optional<uint64_t> size_bytes;
  // Makes one attempt. Its captures keep the objects below alive.
  std::function<Result<T>(const std::string& key, const StoreContext&)> send_attempt;
  // For a conditional PUT: succeeds if the object holds this request's bytes.
  std::function<Result<T>(const std::string& key, const StoreContext&)> read_back;
  // Null if the operation must not be hedged.
  HedgePolicy* hedge_policy = nullptr;
  HedgeSchedule hedge_schedule = HedgeSchedule::kEarly;
  // How many times the schedule's immediate hedge is sent with full CPU headroom. A count that is
  // reduced to 0 leaves only a hedge for stragglers. If unset, the schedule needs no headroom.
  std::optional<double> immediate_hedge_count;
  // For a GET: a result of this size cancels the other attempts.
  size_t min_cancelled_bytes = SIZE_MAX;
  // Whether `shedder` paces its attempts.
  bool is_optional = false;
  // As in StoreSchedulerOptions.
  bool is_remote = false;
  LoadShedder* shedder = nullptr;
  AttemptLimiter* limiter = nullptr;
  StoreMonitor* monitor = nullptr;
  ObjectStore* backend = nullptr;
};

// One call to the scheduled store: its attempts, hedges and retries. Attempts run on fibers of the
// caller's worker and may outlive the call, so the object must be owned by a shared_ptr.
template <typename T>
class ScheduledRequest : public std::enable_shared_from_this<ScheduledRequest<T>> {
 public:
  explicit ScheduledRequest(StoreRequestPlan<T> plan) : plan_(std::move(plan)) {}

  Result<T> ExecuteRequest() {
    const TimePoint start_time = GetTime();
    Result<T> result = RetryUntilDecided();
    // An attempt that a probe has superseded could otherwise write until its doubled timeout.
    bool cancels_attempts = result ? has_sent_probe_ : IsAbandoned();
    if constexpr (std::is_same_v<T, StoredObject>)
      cancels_attempts |= result && result->bytes.size() >= plan_.min_cancelled_bytes;
    if (cancels_attempts) {
      stop_time_ = GetTime();
      stop_source_.request_stop();
    }
    if (!result && MayHaveWritten()) {
      result.error().code = ErrorCode::kOutcomeUnknown;
      result.error().message += " (an attempt may have taken effect)";
    }
    metrics_.requests[std::to_underlying(GetOutcome(result))]->Increment();
    metrics_.latency->Observe(ToSeconds(GetTime() - start_time));
    return result;
  }

 private:
  static constexpr Duration kFirstRetryDelay = 2ms;
  static constexpr Duration kMaxRetryDelay = 500ms;
  static constexpr Duration kUnknownSizeTimeout = 5s;
  static constexpr Duration kDownloadStallTimeout = 10s;
  // A retry that is still unanswered gets a probe at this interval: a concurrent attempt with a
  // fixed timeout. That timeout is shorter than the interval, so probes do not accumulate.
  static constexpr Duration kProbeInterval = 10s;
  static constexpr Duration kProbeTimeout = 5s;
  static constexpr double kMinBytesPerSecond = 5e6;
  // The latency of an attempt that waited longer for its worker says little about the bucket.
  static constexpr Duration kMaxSampledSchedulingDelay = 20ms;
  static constexpr Duration kMinHedgePostponement = 5ms;
  static constexpr Duration kMinRefusedHedgeDelay = 100ms;
  // Requests with this many immediate hedges are few and small, and decide the slowest wakes. They
  // keep half of them while the link is busy.
  static constexpr double kMinRetainedHedgeCount = 3.5;
  // A GET of this size is hedged by the time to its first byte, and stores only one body at a time.
  static constexpr uint64_t kMinLargeBodyBytes = 128 * kKiB;

  enum class AttemptKind : uint8_t { kFirst, kHedge, kProbe };

  struct Completion {
    Result<T> result;
    bool is_read_back = false;
    bool is_discarded = false;
  };

  // The large body of one attempt.
  struct Transfer {
    TimePoint start_time;
    // 0 if no such body has started.
    uint64_t size_bytes = 0;
    bool is_discarded = false;
  };

  Result<T> RetryUntilDecided() {
    if (GetTime() >= plan_.context.deadline) return MakeTimeoutError();
    for (Duration delay = kFirstRetryDelay;; delay = std::min(delay * 4, kMaxRetryDelay)) {
      const std::optional<AttemptPermit> permit =
          WaitForShedder()
              ? plan_.limiter->AcquirePermit(plan_.key, plan_.size_bytes.value_or(0), plan_.context)
              : std::nullopt;
      if (!permit) {
        return MakeStoreError(ErrorCode::kOverloaded, plan_.operation, plan_.key,
                              "the object store is overloaded");
      }
      Result<T> result = RunHedgedAttempts(*permit);
      if (result || !IsTransient(result.error())) return result;
      const TimePoint failure_time = GetTime();
      const bool has_budget = IsCommit() || plan_.limiter->TryChargeRetry();
      if (!has_budget) {
        if (plan_.context.priority == StorePriority::kPrefetch) return result;
        delay = kMaxRetryDelay;
      }
      do {
        const TimePoint retry_time = GetTime() + AddJitter(delay);
        if (retry_time >= plan_.context.deadline || IsAbandoned()) return result;
        // The token may ask for this request's buffers.
        Future<std::monostate>().WaitForValue(
            retry_time, has_undecided_attempt_ ? plan_.context.stop_token : std::stop_token());
        if (IsAbandoned()) return result;
      } while (!has_budget && !plan_.limiter->TryChargeUnbudgetedRetry(failure_time));
    }
  }

  bool WaitForShedder() {
    return !plan_.is_optional ||
           plan_.shedder->WaitToChargeAttempt(plan_.size_bytes.value_or(0),
                                              GetTime() + GetMaxQueueingTime(plan_.context));
  }

  HedgeDelays PlanHedges(const AttemptPermit& permit) const {
    if (!plan_.hedge_policy) return {};
    using enum Congestion;
    const Congestion congestion =
        IsCommit() ? kNone : plan_.limiter->GetRecentCongestion(permit.partition_index);
    double count = plan_.immediate_hedge_count.value_or(1);
    if (congestion != kNone)
      count = congestion == kLink && count >= kMinRetainedHedgeCount ? count / 2 : 0;
    // Early hedges would multiply the retries beyond their budget.
    if (has_undecided_attempt_ && !IsCommit()) count = 0;
    if (plan_.immediate_hedge_count && !IsCommit()) count *= GetCpuHeadroom();
    if (const size_t rounded_count = std::lround(count); rounded_count > 0) {
      return plan_.hedge_policy->PlanHedges(plan_.size_bytes, plan_.hedge_schedule,
                                            rounded_count - 1);
    }
    HedgeDelays delays =
        plan_.hedge_policy->PlanHedges(plan_.size_bytes, HedgeSchedule::kCongested);
    // Duplicates of large bodies are what fills a link, and any duplicate lengthens the backlog of
    // a worker without headroom. Then only stalls are hedged.
    const bool hedges_only_stalls = (congestion != kNone && IsLargeGet()) || GetCpuHeadroom() == 0;
    for (Duration& delay : delays) delay *= hedges_only_stalls ? 2 : 1;
    return delays;
  }

  // Sends one attempt, its hedges and its probes.
  Result<T> RunHedgedAttempts(const AttemptPermit& permit) {
    const TimePoint start_time = GetTime();
    first_attempt_time_ = std::min(first_attempt_time_, start_time);
    HedgeDelays hedge_delays = PlanHedges(permit);
    Duration min_delay{};
    for (Duration& delay : hedge_delays)
      delay = std::max(delay, min_delay += plan_.context.min_hedge_interval);
    has_immediate_hedge_ = !hedge_delays.empty() && hedge_delays.front() == Duration();
    size_t hedge_index = 0;
    TimePoint min_hedge_time = start_time;
    std::optional<Error> error;
    const TimePoint deadline = std::max(plan_.context.deadline, plan_.context.upload_deadline);
    // After an undecided attempt, a probe adds no new risk of a late write.
    TimePoint probe_time = has_undecided_attempt_ ? start_time + kProbeInterval : kNoDeadline;
    StartFirstAttempt(permit);
    while (pending_count_ > 0) {
      const auto get_hedge_time = [&] {
        if (hedge_index >= hedge_delays.size()) return kNoDeadline;
        return std::max({start_time + first_progress_.connection_wait + hedge_delays[hedge_index],
                         min_hedge_time, transfer_due_time_});
      };
      std::optional<Completion> completion =
          WaitForCompletion(std::min({get_hedge_time(), probe_time, deadline}));
      if (!completion) {
        if (GetTime() >= deadline || IsAbandoned()) return MakeTimeoutError();
        if (GetTime() >= probe_time) {
          probe_time = GetTime() + kProbeInterval;
          if (!error || IsTransient(*error)) TryStartProbe(permit);
        }
        if (GetTime() < get_hedge_time()) continue;
        // A hedge that waited for a connection would only delay first attempts.
        if (first_progress_.is_waiting_for_connection || IsHedgeShed() ||
            !plan_.backend->ProbeForIdleConnection(plan_.context.priority) ||
            (plan_.context.admit_hedge && !plan_.context.admit_hedge())) {
          min_hedge_time =
              GetTime() + std::max(kMinHedgePostponement, (GetTime() - start_time) / 4);
          continue;
        }
        if (!TryStartHedge(permit) && hedge_index + 1 == hedge_delays.size() &&
            plan_.context.retries_refused_hedge) {
          min_hedge_time = GetTime() + std::max(kMinRefusedHedgeDelay, GetTime() - start_time);
          continue;
        }
        ++hedge_index;
        // A postponed hedge postpones the next one too.
        if (hedge_index < hedge_delays.size() && min_hedge_time > start_time)
          min_hedge_time = GetTime() + hedge_delays[hedge_index] - hedge_delays[hedge_index - 1];
        continue;
      }
      Result<T>& result = completion->result;
      if (result) return std::move(result);
      if (completion->is_read_back) continue;
      if (completion->is_discarded) {
        // If the other transfer turns out to be slow, it still needs a hedge.
        if (hedge_index > 0 && hedge_index == hedge_delays.size()) --hedge_index;
        if (error) continue;
      }

      const bool is_transient = IsTransient(result.error());
      has_undecided_attempt_ |= is_transient;
      if (error && !IsTransient(*error)) continue;
      error = std::move(result).error();
      if (is_transient) continue;
      // A write waits for its other attempts: it is refused only if every one of them is.
      if (!IsWrite(plan_.operation)) break;
      hedge_delays.clear();
      if (plan_.read_back && error->code == ErrorCode::kPreconditionFailed && MayHaveWritten()) {
        StartReadBack();
      }
    }
    return std::unexpected(std::move(*error));
  }

  // A hedged PUT is small, and a commit or a claim waits for it. All other regions read the late
  // heartbeats of a slow bucket, so their hedges would keep it slow.
  bool IsHedgeShed() const {
    return plan_.operation == StoreOperation::kGet && (!IsCommit() || plan_.is_remote) &&
           plan_.shedder->IsShedding();
  }

  bool TryStartHedge(const AttemptPermit& original_permit) {
    std::optional<AttemptPermit> permit;
    const auto acquire_permit = [&] {
      permit = plan_.limiter->TryAcquireHedgePermit(original_permit);
      return permit.has_value();
    };
    if (!plan_.hedge_policy->TryChargeHedge(acquire_permit)) return false;
    metrics_.hedges->Increment();
    // It must take the idle connection before another hedge counts on it.
    GetRuntime().PrioritizeFibers([&] { StartAttempt(*permit, AttemptKind::kHedge); });
    return true;
  }

  // The store may have recovered since it dropped the pending attempt, whose timeout has no limit.
  void TryStartProbe(const AttemptPermit& original_permit) {
    // An attempt that has passed the deadline or is receiving a large body is making progress.
    if (GetTime() >= plan_.context.deadline || GetTime() < transfer_due_time_) return;
    // `transfer_due_time_` covers only hedged GETs.
    if (first_progress_.last_download_time > GetTime() - kProbeTimeout) return;
    if (const auto permit = plan_.limiter->TryAcquireHedgePermit(original_permit)) {
      has_sent_probe_ = true;
      StartAttempt(*permit, AttemptKind::kProbe);
    }
  }

  // The attempt does not wait for the worker's other fibers. This one does, to measure their delay.
  void StartFirstAttempt(const AttemptPermit& permit) {
    first_progress_ = {};
    GetRuntime().PrioritizeFibers([&] { StartAttempt(permit, AttemptKind::kFirst); });
    const TimePoint yield_time = GetTime();
    YieldFiber();
    scheduling_delay_ = GetTime() - yield_time;
  }

  void StartAttempt(const AttemptPermit& permit, AttemptKind kind) {
    ++pending_count_;
    SpawnFiber([self = this->shared_from_this(), permit, kind] {
      RequestProgress hedge_progress;
      self->PostCompletion(self->SendAttempt(
          permit, kind, kind == AttemptKind::kFirst ? self->first_progress_ : hedge_progress));
    });
  }

  // The 412 may have been caused by another attempt of this request (A2).
  void StartReadBack() {
    ++pending_count_;
    SpawnFiber([this, self = this->shared_from_this()] {
      PostCompletion({.result = plan_.read_back(plan_.key, plan_.context), .is_read_back = true});
    });
  }

  // Returns whether to store the body.
  bool StartTransfer(uint64_t body_bytes, Transfer& transfer) {
    if (body_bytes < kMinLargeBodyBytes) return true;
    const TimePoint now = GetTime();
    transfer = {now, body_bytes, now < transfer_due_time_};
    if (transfer.is_discarded) return false;
    // On a slow link, a second body would only take bandwidth from this one.
    transfer_due_time_ = ContinuesWhileProgressing()
                             ? kNoDeadline
                             : now + plan_.hedge_policy->GetMaxTransferTime(body_bytes);
    return true;
  }

  Completion SendAttempt(const AttemptPermit& permit, AttemptKind kind, RequestProgress& progress) {
    const TimePoint start_time = GetTime();
    const bool is_probe = kind == AttemptKind::kProbe;
    const bool is_retry = has_undecided_attempt_;
    StoreContext context = plan_.context;
    // Not cut short by the caller's deadline: the store does the work regardless, so the attempt
    // must keep its permit, and its connection stays reusable.
    context.deadline = start_time + (is_probe ? kProbeTimeout : attempt_timeout_);
    if (!is_probe && ContinuesWhileProgressing()) {
      progress.extends_deadline_by_upload = true;
      progress.download_stall_timeout = kDownloadStallTimeout;
    }
    const bool is_paced = kind == AttemptKind::kFirst && plan_.is_optional;
    // The store would answer it for nobody.
    progress.send_deadline = std::max(plan_.context.deadline, plan_.context.upload_deadline);
    context.progress = &progress;
    context.stop_token = stop_source_.get_token();
    Transfer transfer;
    // A probe may time out, so its body must not make another attempt discard its own.
    if (!is_probe && plan_.hedge_policy && IsLargeGet()) {
      progress.accept_body = [&](uint64_t body_bytes) {
        return StartTransfer(body_bytes, transfer);
      };
    }
    Result<T> result = plan_.send_attempt(plan_.key, context);
    if (transfer.is_discarded) {
      result = MakeStoreError(ErrorCode::kUnavailable, plan_.operation, plan_.key,
                              "another attempt was receiving the body");
    } else if (!result && transfer.size_bytes > 0) {
      transfer_due_time_ = TimePoint::min();
    }
    const bool is_cancelled = !result && stop_source_.stop_requested();
    const Duration latency = (is_cancelled ? stop_time_ : GetTime()) - start_time;
    // A link that is slower than assumed must still complete the request eventually.
    attempt_timeout_ = std::max(attempt_timeout_, 2 * latency);

    const StoreOutcome outcome =
        is_cancelled || transfer.is_discarded ? StoreOutcome::kCancelled : GetOutcome(result);
    size_t size_bytes = plan_.size_bytes.value_or(0);
    if constexpr (std::is_same_v<T, StoredObject>) size_bytes = result ? result->bytes.size() : 0;
    if (transfer.is_discarded && !is_cancelled) size_bytes = transfer.size_bytes;
    // A write that times out fails with kOutcomeUnknown.
    const bool has_timed_out =
        outcome == StoreOutcome::kError && start_time + latency >= context.deadline;
    // The wait for a connection says nothing about the store or the link.
    const Duration store_latency =
        has_timed_out ? latency : latency - std::min(latency, progress.connection_wait);
    // Neither does the wait for this node's CPU.
    const Duration path_latency = store_latency - std::min(store_latency, progress.read_delay);
    plan_.limiter->ReleasePermit(permit, {has_timed_out ? StoreOutcome::kTimeout : outcome,
                                          path_latency, size_bytes, scheduling_delay_, is_retry});
    // An attempt that got no connection has not measured the bucket.
    if (IsDecided(outcome) ||
        ((has_timed_out || outcome == StoreOutcome::kTimeout) && !progress.is_unsent)) {
      LoadShedder::Sample sample{
          path_latency, {}, size_bytes, IsDecided(outcome), IsWrite(plan_.operation)};
      if (transfer.size_bytes > 0)
        sample.first_byte_latency =
            transfer.start_time - start_time - progress.connection_wait - progress.head_read_delay;
      if (scheduling_delay_ <= kMaxSampledSchedulingDelay) plan_.shedder->RecordSample(sample);
      if (is_paced && IsDecided(outcome))
        plan_.shedder->CorrectCharge(plan_.size_bytes.value_or(0), size_bytes);
    }
    if (outcome != StoreOutcome::kCancelled) {
      plan_.monitor->RecordAttempt({plan_.operation, plan_.key, IsDecided(outcome), size_bytes,
                                    store_latency, start_time + latency - first_attempt_time_});
    }
    if (transfer.size_bytes > 0) {
      plan_.hedge_policy->RecordSample(
          plan_.size_bytes,
          {.latency = transfer.start_time - start_time - progress.connection_wait,
           .seconds_per_byte = result
                                   ? static_cast<float>(ToSeconds(GetTime() - transfer.start_time) /
                                                        transfer.size_bytes)
                                   : 0});
    } else if (plan_.hedge_policy && (IsDecided(outcome) || (is_cancelled && !has_sent_probe_))) {
      plan_.hedge_policy->RecordSample(plan_.size_bytes, {store_latency, is_cancelled});
    }
    if (result) answer_time_ = std::min(answer_time_, start_time + latency);
    if (result && kind == AttemptKind::kFirst && has_immediate_hedge_ && !IsLargeGet() &&
        answer_time_ > start_time) {
      plan_.hedge_policy->RecordImmediateGain(1 - ToSeconds(answer_time_ - start_time) /
                                                      ToSeconds(latency));
    }
    metrics_.attempts[std::to_underlying(outcome)]->Increment();
    metrics_.bytes->Increment(size_bytes);
    return {.result = std::move(result), .is_discarded = transfer.is_discarded};
  }

  void PostCompletion(Completion completion) {
    const std::lock_guard lock(mutex_);
    completions_.push_back(std::move(completion));
    GetRuntime().PrioritizeFibers([&] { completed_.NotifyOne(); });
  }

  std::optional<Completion> WaitForCompletion(TimePoint deadline) {
    std::unique_lock lock(mutex_);
    const auto has_completion = [&] { return !completions_.empty(); };
    if (!completed_.WaitUntil(
            lock, deadline, has_completion,
            has_undecided_attempt_ ? plan_.context.stop_token : std::stop_token()))
      return {};
    Completion completion = std::move(completions_.front());
    completions_.erase(completions_.begin());
    --pending_count_;
    return completion;
  }

  static bool IsTransient(const Error& error) {
    return IsRetryable(error.code) || error.code == ErrorCode::kOutcomeUnknown;
  }

  bool IsLargeGet() const {
    return plan_.operation == StoreOperation::kGet && plan_.size_bytes >= kMinLargeBodyBytes;
  }

  bool ContinuesWhileProgressing() const {
    return plan_.context.upload_deadline > plan_.context.deadline;
  }

  bool IsAbandoned() const {
    return has_undecided_attempt_ && plan_.context.stop_token.stop_requested();
  }

  bool IsCommit() const { return plan_.context.priority == StorePriority::kCommit; }

  bool MayHaveWritten() const {
    return IsWrite(plan_.operation) && (has_undecided_attempt_ || pending_count_ > 0);
  }

  std::unexpected<Error> MakeTimeoutError() const {
    return MakeStoreError(ErrorCode::kTimeout, plan_.operation, plan_.key,
                          "no response before the deadline");
  }

  const StoreRequestPlan<T> plan_;
  const StoreMetrics& metrics_ = GetStoreMetrics(plan_.operation, plan_.context.priority);
  Duration attempt_timeout_ =
      std::max(plan_.context.min_attempt_timeout,
               plan_.size_bytes ? plan_.monitor->GetBaseTimeout() +
                                      ScaleDuration(1s, *plan_.size_bytes / kMinBytesPerSecond)
                                : kUnknownSizeTimeout);
  TimePoint first_attempt_time_ = kNoDeadline;
  // Attempts and read-backs whose completion has not been consumed.
  size_t pending_count_ = 0;
  bool has_undecided_attempt_ = false;
  bool has_sent_probe_ = false;
  bool has_immediate_hedge_ = false;
  // When the first successful attempt finished.
  TimePoint answer_time_ = kNoDeadline;
  Duration scheduling_delay_{};
  // Of the latest attempt that was no hedge.
  RequestProgress first_progress_;
  // Until then an attempt is receiving a large body, so no hedge is sent and no other body stored.
  TimePoint transfer_due_time_ = TimePoint::min();
  std::stop_source stop_source_;
  TimePoint stop_time_;

  std::mutex mutex_;
  ConditionVariable completed_;
  std::vector<Completion> completions_;
};

}  // namespace wakedb
