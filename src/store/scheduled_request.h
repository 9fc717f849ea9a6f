#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "runtime/sync.h"
#include "store/attempt_limiter.h"
#include "store/hedge_policy.h"
#include "store/scale_duration.h"
#include "store/store_metrics.h"

namespace wakedb {

template <typename T>
struct StoreRequestPlan {
  StoreOperation operation;
  std::string key;
  StoreContext context;
  // The bytes that an attempt moves, if known.
  std::optional<uint64_t> size_bytes;
  // Makes one attempt. Its captures keep `limiter` and `hedge_policy` alive.
  std::function<Result<T>(const std::string& key, const StoreContext&)> send_attempt;
  // For a conditional PUT: succeeds if the object holds this request's bytes.
  std::function<Result<T>(const std::string& key, const StoreContext&)> read_back;
  // Null if the operation must not be hedged.
  HedgePolicy* hedge_policy = nullptr;
  // For a GET: a result of this size cancels the other attempts.
  size_t min_cancelled_bytes = SIZE_MAX;
  AttemptLimiter* limiter = nullptr;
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
    if constexpr (std::is_same_v<T, StoredObject>) {
      if (result && result->bytes.size() >= plan_.min_cancelled_bytes) {
        stop_time_ = GetTime();
        stop_source_.request_stop();
      }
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
  static constexpr Duration kBaseTimeout = 1s;
  static constexpr Duration kUnknownSizeTimeout = 5s;
  static constexpr double kMinBytesPerSecond = 5e6;

  struct Completion {
    Result<T> result;
    bool is_read_back = false;
  };

  Result<T> RetryUntilDecided() {
    if (GetTime() >= plan_.context.deadline) return MakeTimeoutError();
    for (Duration delay = kFirstRetryDelay;; delay = std::min(delay * 4, kMaxRetryDelay)) {
      const std::optional<AttemptPermit> permit =
          plan_.limiter->AcquirePermit(plan_.key, plan_.size_bytes.value_or(0), plan_.context);
      if (!permit) {
        return MakeStoreError(ErrorCode::kOverloaded, plan_.operation, plan_.key,
                              "the object store is overloaded");
      }
      Result<T> result = RunHedgedAttempts(*permit);
      if (result || !IsTransient(result.error())) return result;
      if (!IsCommit() && !plan_.limiter->TryChargeRetry()) {
        if (plan_.context.priority == StorePriority::kPrefetch) return result;
        delay = kMaxRetryDelay;
      }
      const TimePoint retry_time = GetTime() + AddJitter(delay);
      if (retry_time >= plan_.context.deadline) return result;
      SleepUntil(retry_time);
    }
  }

  // Sends one attempt and its hedges.
  Result<T> RunHedgedAttempts(const AttemptPermit& permit) {
    const TimePoint start_time = GetTime();
    std::vector<Duration> hedge_delays;
    if (plan_.hedge_policy) {
      const bool is_congested =
          !IsCommit() && plan_.limiter->WasRecentlyCongested(permit.partition_index,
                                                             plan_.context.is_in_wide_round);
      hedge_delays = plan_.hedge_policy->PlanHedges(plan_.size_bytes, is_congested);
    }
    Duration min_delay{};
    for (Duration& delay : hedge_delays)
      delay = std::max(delay, min_delay += plan_.context.min_hedge_interval);
    size_t hedge_index = 0;
    std::optional<Error> error;
    StartFirstAttempt(permit);
    while (pending_count_ > 0) {
      const TimePoint hedge_time =
          hedge_index < hedge_delays.size() ? start_time + hedge_delays[hedge_index] : kNoDeadline;
      std::optional<Completion> completion =
          WaitForCompletion(std::min(hedge_time, plan_.context.deadline));
      if (!completion) {
        if (GetTime() >= plan_.context.deadline) return MakeTimeoutError();
        ++hedge_index;
        TryStartHedge(permit);
        continue;
      }
      Result<T>& result = completion->result;
      if (result) return std::move(result);
      if (completion->is_read_back) continue;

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

  void TryStartHedge(const AttemptPermit& original_permit) {
    std::optional<AttemptPermit> permit;
    const auto acquire_permit = [&] {
      permit = plan_.limiter->TryAcquireHedgePermit(original_permit);
      return permit.has_value();
    };
    if (!plan_.hedge_policy->TryChargeHedge(acquire_permit)) return;
    metrics_.hedges->Increment();
    StartAttempt(*permit);
  }

  // The attempt does not wait for the worker's other fibers. This one does, to measure their delay.
  void StartFirstAttempt(const AttemptPermit& permit) {
    GetRuntime().PrioritizeFibers([&] { StartAttempt(permit); });
    const TimePoint yield_time = GetTime();
    YieldFiber();
    scheduling_delay_ = GetTime() - yield_time;
  }

  void StartAttempt(const AttemptPermit& permit) {
    ++pending_count_;
    SpawnFiber([self = this->shared_from_this(), permit] {
      self->PostCompletion({self->SendAttempt(permit)});
    });
  }

  // The 412 may have been caused by another attempt of this request (A2).
  void StartReadBack() {
    ++pending_count_;
    SpawnFiber([this, self = this->shared_from_this()] {
      PostCompletion({.result = plan_.read_back(plan_.key, plan_.context), .is_read_back = true});
    });
  }

  Result<T> SendAttempt(const AttemptPermit& permit) {
    const TimePoint start_time = GetTime();
    StoreContext context = plan_.context;
    // Not cut short by the caller's deadline: the store does the work regardless, so the attempt
    // must keep its permit, and its connection stays reusable.
    context.deadline = start_time + attempt_timeout_;
    context.stop_token = stop_source_.get_token();
    Result<T> result = plan_.send_attempt(plan_.key, context);
    const bool is_cancelled = !result && stop_source_.stop_requested();
    const Duration latency = (is_cancelled ? stop_time_ : GetTime()) - start_time;
    // A link that is slower than assumed must still complete the request eventually.
    attempt_timeout_ = std::max(attempt_timeout_, 2 * latency);

    const StoreOutcome outcome = is_cancelled ? StoreOutcome::kCancelled : GetOutcome(result);
    size_t size_bytes = plan_.size_bytes.value_or(0);
    if constexpr (std::is_same_v<T, StoredObject>) size_bytes = result ? result->bytes.size() : 0;
    // A write that times out fails with kOutcomeUnknown.
    const bool has_timed_out =
        outcome == StoreOutcome::kError && start_time + latency >= context.deadline;
    plan_.limiter->ReleasePermit(permit, {has_timed_out ? StoreOutcome::kTimeout : outcome, latency,
                                          size_bytes, scheduling_delay_});
    if (plan_.hedge_policy && (IsDecided(outcome) || is_cancelled)) {
      plan_.hedge_policy->RecordSample(plan_.size_bytes, {latency, is_cancelled});
    }
    metrics_.attempts[std::to_underlying(outcome)]->Increment();
    metrics_.bytes->Increment(size_bytes);
    return result;
  }

  void PostCompletion(Completion completion) {
    const std::lock_guard lock(mutex_);
    completions_.push_back(std::move(completion));
    GetRuntime().PrioritizeFibers([&] { completed_.NotifyOne(); });
  }

  std::optional<Completion> WaitForCompletion(TimePoint deadline) {
    std::unique_lock lock(mutex_);
    if (!completed_.WaitUntil(lock, deadline, [&] { return !completions_.empty(); })) return {};
    Completion completion = std::move(completions_.front());
    completions_.pop_front();
    --pending_count_;
    return completion;
  }

  static bool IsTransient(const Error& error) {
    return IsRetryable(error.code) || error.code == ErrorCode::kOutcomeUnknown;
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
      plan_.size_bytes ? kBaseTimeout + ScaleDuration(1s, *plan_.size_bytes / kMinBytesPerSecond)
                       : kUnknownSizeTimeout;
  // Attempts and read-backs whose completion has not been consumed.
  size_t pending_count_ = 0;
  bool has_undecided_attempt_ = false;
  Duration scheduling_delay_{};
  std::stop_source stop_source_;
  TimePoint stop_time_;

  std::mutex mutex_;
  ConditionVariable completed_;
  std::deque<Completion> completions_;
};

}  // namespace wakedb
