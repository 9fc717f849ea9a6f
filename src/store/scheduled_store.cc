#include "store/scheduled_store.h"

#include "store/byte_rate_meter.h"
#include "store/scheduled_request.h"
#include "store/upload_pacer.h"

namespace wakedb {
namespace {

// Above these sizes the transfer takes longer than the first byte, so a hedge gains little.
constexpr uint64_t kMaxHedgedGetBytes = 4 * kMiB;
constexpr uint64_t kMaxHedgedPutBytes = 2 * kMiB;
// Receiving this many bytes takes as much CPU time as the rest of an attempt.
constexpr uint64_t kMaxRepeatedGetBytes = 64 * kKiB;
constexpr uint64_t kMinLargeGetBytes = 256 * kKiB;
constexpr uint64_t kMinLargePutBytes = 32 * kKiB;
// With their duplicates, large GETs at this rate fill the 1.6 Gbit/s that a cloud VM has per core,
// and take a seventh of its time. Above it, their hedges are deferred (journal/wake-cost.md).
constexpr double kMaxEarlyHedgedBytesPerWorkerSecond = 100 * kMiB;
constexpr Duration kLargeGetHistory = 10s;
// Median latencies that are ordinary for S3 Standard, and so no evidence of congestion.
constexpr Duration kMinReadTargetLatency = 40ms;
constexpr Duration kMinWriteTargetLatency = 80ms;
// Until the early hedges in flight have been answered. Writes have too few hedges for it to help.
constexpr Duration kReadGracePeriod = 150ms;

// A bucket is unreachable if a request has waited this long, and nothing is answered during a GET
// that follows. That GET keeps a single stalled request from looking like an outage.
constexpr Duration kDoubtDelay = 1s;
constexpr Duration kReachabilityTimeout = 3s;
constexpr Duration kReachabilityPollInterval = 100ms;
constexpr char kReachabilityKey[] = "cluster/reachability-probe";

bool IsLargeGet(std::optional<ByteRange> range) {
  return range && range->size >= kMinLargeGetBytes;
}

std::vector<double> AddImmediateHedge(std::vector<double> quantiles) {
  if (!quantiles.empty() && quantiles.front() > 0) quantiles.insert(quantiles.begin(), 0);
  return quantiles;
}

// Other regions have many more nodes, each with fewer samples of the latency. The bucket's own
// region needs its rate back soon, for takeovers and retries (journal/store-overload.md).
LoadShedder::Options MakeShedderOptions(const StoreSchedulerOptions& options) {
  return {.doubling_time = options.is_remote ? 2s : 200ms,
          .target_delay = options.is_remote ? 100ms : 300ms,
          .max_waiter_count = options.max_queue_length};
}

bool IsPartOfLongQuery(const StoreContext& context) {
  return current_work_tag.work_class == WorkClass::kBackground &&
         (context.priority == StorePriority::kPrefetch ||
          (context.priority == StorePriority::kQuery && context.is_in_wide_round));
}

class ScheduledStore final : public ObjectStore,
                             public std::enable_shared_from_this<ScheduledStore> {
 public:
  ScheduledStore(std::shared_ptr<ObjectStore> backend, const StoreSchedulerOptions& options)
      : backend_(std::move(backend)),
        bucket_name_(options.bucket_name),
        is_remote_(options.is_remote),
        hedge_requests_(options.hedge_requests),
        hedge_large_gets_early_(options.hedge_large_gets_early),
        min_cancelled_get_bytes_(options.min_cancelled_get_bytes),
        read_limiter_(options, "read", kMinReadTargetLatency, kReadGracePeriod,
                      options.max_read_window_bytes),
        write_limiter_(options, "write", kMinWriteTargetLatency),
        load_shedder_(MakeShedderOptions(options)),
        get_hedge_policy_(options.get_hedge_quantiles, options.steady_get_hedge_quantiles,
                          kMaxHedgedGetBytes),
        put_hedge_policy_(options.put_hedge_quantiles, {}, kMaxHedgedPutBytes),
        awaited_put_hedge_policy_(AddImmediateHedge(options.put_hedge_quantiles), {},
                                  kMaxHedgedPutBytes),
        large_get_meter_(kMaxEarlyHedgedBytesPerWorkerSecond *
                         GetRuntime().GetSharedWorkerCount()) {}

  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override {
    const HedgeSchedule hedge_schedule = SelectHedgeSchedule(range, context);
    std::optional<double> immediate_hedge_count;
    if (hedge_schedule == HedgeSchedule::kCostly && range && range->size <= kMaxRepeatedGetBytes) {
      immediate_hedge_count =
          CountImmediateHedges(context.round_request_count, context.previous_round_count);
    } else if (context.is_in_wide_round || (range && range->size > kMaxRepeatedGetBytes)) {
      immediate_hedge_count = 1;
    }
    Result<StoredObject> object =
        ExecutePlan<StoredObject>({.operation = StoreOperation::kGet,
                                   .key = key,
                                   .context = context,
                                   .size_bytes = range ? std::optional(range->size) : std::nullopt,
                                   .send_attempt = BindBackend(&ObjectStore::GetObject, range),
                                   .hedge_policy = &get_hedge_policy_,
                                   .hedge_schedule = hedge_schedule,
                                   .immediate_hedge_count = immediate_hedge_count,
                                   .min_cancelled_bytes = min_cancelled_get_bytes_});
    if (object && IsLargeGet(range) && hedge_schedule != HedgeSchedule::kLate &&
        context.priority < StorePriority::kFlush)
      large_get_meter_.AddBytes(GetTime(), object->bytes.size());
    return object;
  }

  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override {
    StoreRequestPlan<std::string> plan{StoreOperation::kPut, key, context, bytes->size(),
                                       BindBackend(&ObjectStore::PutObject, bytes, condition)};
    // The losing attempt of an unconditional PUT could overwrite a later write.
    if (condition.kind != PutCondition::Kind::kNone) {
      plan.hedge_policy =
          context.round_request_count > 0 ? &awaited_put_hedge_policy_ : &put_hedge_policy_;
      plan.read_back = std::bind_front(&ScheduledStore::ReadBackEtag, shared_from_this(), bytes);
    }
    if (context.upload_deadline != TimePoint::min()) {
      if (context.priority >= StorePriority::kFlush)
        upload_pacer_.WaitToStartUpload(bytes->size(), GetTime() + GetMaxQueueingTime(context));
      plan.context.min_attempt_timeout =
          std::max(context.min_attempt_timeout, upload_pacer_.GetMinAttemptTimeout(bytes->size()));
    }
    const TimePoint start_time = GetTime();
    Result<std::string> etag = ExecutePlan(std::move(plan));
    if (etag) RecordUpload(bytes->size(), GetTime() - start_time, context.priority);
    return etag;
  }

  Status CopyObject(const std::string& source_key, const std::string& destination_key,
                    const StoreContext& context) override {
    return ExecutePlan<void>({StoreOperation::kCopy, source_key, context, std::nullopt,
                              BindBackend(&ObjectStore::CopyObject, destination_key)});
  }

  Status DeleteObject(const std::string& key, const StoreContext& context) override {
    return ExecutePlan<void>({StoreOperation::kDelete, key, context, std::nullopt,
                              BindBackend(&ObjectStore::DeleteObject)});
  }

  Result<ObjectListing> ListObjects(const std::string& prefix, const std::string& start_after,
                                    size_t max_count, const StoreContext& context) override {
    return ExecutePlan<ObjectListing>(
        {StoreOperation::kList, prefix, context, std::nullopt,
         BindBackend(&ObjectStore::ListObjects, start_after, max_count)});
  }

  bool IsOverloaded() override {
    return read_limiter_.IsOverloaded() || write_limiter_.IsOverloaded();
  }

  StoreMonitor* GetMonitor() override { return &monitor_; }

 private:
  void RecordUpload(uint64_t size_bytes, Duration latency, StorePriority priority) {
    const bool is_commit = priority == StorePriority::kCommit;
    if (size_bytes >= kMinLargePutBytes) {
      upload_pacer_.RecordUpload(
          size_bytes, latency - monitor_.GetSmallWriteLatency().value_or(Duration()), is_commit);
    } else if (is_commit) {
      monitor_.RecordSmallWrite(latency);
    }
  }

  HedgeSchedule SelectHedgeSchedule(std::optional<ByteRange> range,
                                    const StoreContext& context) const {
    if (context.is_steady_state || context.is_bulk) return HedgeSchedule::kLate;
    if (IsLargeGet(range)) {
      const TimePoint now = GetTime();
      if (!hedge_large_gets_early_ || large_get_meter_.IsAboveRate(now))
        return HedgeSchedule::kDeferred;
      // The range is only an upper bound: the objects may be small or missing.
      return large_get_meter_.WasEmptySince(now - kLargeGetHistory) ? HedgeSchedule::kEarly
                                                                    : HedgeSchedule::kCostly;
    }
    return context.round_request_count > 0 ? HedgeSchedule::kCostly : HedgeSchedule::kEarly;
  }

  // Whether every database is served without the request. A replica forwards what it lacks.
  bool IsOptional(const StoreContext& context) const {
    if (context.priority == StorePriority::kCommit) return false;
    return context.priority == StorePriority::kBackground || context.is_bulk ||
           (is_remote_ && (context.is_optional || context.priority == StorePriority::kPrefetch));
  }

  // Copies `arguments`, because an attempt can outlive the call.
  template <typename T, typename... Parameters, typename... Arguments>
  std::function<Result<T>(const std::string&, const StoreContext&)> BindBackend(
      Result<T> (ObjectStore::*method)(Parameters...), const Arguments&... arguments) {
    return [self = shared_from_this(), method, arguments...](const std::string& key,
                                                             const StoreContext& context) {
      return (*self->backend_.*method)(key, arguments..., context);
    };
  }

  template <typename T>
  Result<T> ExecutePlan(StoreRequestPlan<T> plan) {
    plan.limiter = IsWrite(plan.operation) ? &write_limiter_ : &read_limiter_;
    plan.shedder = &load_shedder_;
    plan.is_optional = IsOptional(plan.context);
    plan.is_remote = is_remote_;
    plan.monitor = &monitor_;
    plan.backend = backend_.get();
    if (plan.operation == StoreOperation::kGet && IsPartOfLongQuery(plan.context))
      plan.context.priority = StorePriority::kLongQuery;
    if (!hedge_requests_ || plan.context.priority >= StorePriority::kFlush)
      plan.hedge_policy = nullptr;
    if (plan.context.fails_if_unreachable) return ExecuteWhileReachable(std::move(plan));
    return std::make_shared<ScheduledRequest<T>>(std::move(plan))->ExecuteRequest();
  }

  // A write that has started runs to its end, so that its outcome is as well known as possible.
  template <typename T>
  Result<T> ExecuteWhileReachable(StoreRequestPlan<T> plan) {
    const auto make_error = [this, operation = plan.operation, key = plan.key] {
      return MakeStoreError(ErrorCode::kUnavailable, operation, key,
                            fmt::format("{}{}", kUnreachableBucketPrefix, bucket_name_));
    };
    if (monitor_.IsUnreachable() && !WaitForRecovery(plan.context.deadline)) return make_error();
    const bool is_write = IsWrite(plan.operation);
    const auto request = std::make_shared<ScheduledRequest<T>>(std::move(plan));
    if (is_write) return request->ExecuteRequest();
    const auto result = std::make_shared<Future<Result<T>>>();
    SpawnFiber([request, result] { result->SetValue(request->ExecuteRequest()); });
    for (Duration timeout = kDoubtDelay;; timeout = kReachabilityPollInterval) {
      if (Result<T>* const value = result->WaitForValue(GetTime() + timeout))
        return std::move(*value);
      if (monitor_.IsUnreachable()) return make_error();
      StartReachabilityCheck();
    }
  }

  void StartReachabilityCheck() {
    if (is_checking_reachability_.exchange(true)) return;
    monitor_.RecordDoubt();
    SpawnFiber([this, self = shared_from_this()] {
      const TimePoint deadline = GetTime() + kReachabilityTimeout;
      SendReachabilityProbe(deadline);
      SleepUntil(monitor_.HasAnswered() ? GetTime() + kDoubtDelay : deadline);
      monitor_.RecordOutage();
      is_checking_reachability_ = false;
    });
  }

  // The outage may have ended unnoticed. Concurrent callers share their probes.
  bool WaitForRecovery(TimePoint deadline) {
    deadline = std::min(deadline, GetTime() + kDoubtDelay);
    for (; monitor_.IsUnreachable() && GetTime() < deadline; SleepFor(kReachabilityPollInterval)) {
      TimePoint due_time = next_probe_time_;
      if (GetTime() < due_time ||
          !next_probe_time_.compare_exchange_strong(due_time, GetTime() + kDoubtDelay / 2)) {
        continue;
      }
      SpawnFiber(
          [self = shared_from_this()] { self->SendReachabilityProbe(GetTime() + kDoubtDelay); });
    }
    return !monitor_.IsUnreachable();
  }

  void SendReachabilityProbe(TimePoint deadline) {
    std::ignore = GetObject(kReachabilityKey, std::nullopt, {deadline, StorePriority::kCommit});
  }

  Result<std::string> ReadBackEtag(const SharedBytes& expected_bytes, const std::string& key,
                                   const StoreContext& context) {
    ASSIGN_OR_RETURN(StoredObject object, GetObject(key, std::nullopt, context));
    if (object.bytes == *expected_bytes) return std::move(object.etag);
    return MakeError(ErrorCode::kOutcomeUnknown, "object {} holds another writer's bytes", key);
  }

  const std::shared_ptr<ObjectStore> backend_;
  const std::string bucket_name_;
  const bool is_remote_;
  const bool hedge_requests_;
  const bool hedge_large_gets_early_;
  const size_t min_cancelled_get_bytes_;
  // Stores limit reads and writes separately.
  AttemptLimiter read_limiter_;
  AttemptLimiter write_limiter_;
  LoadShedder load_shedder_;
  HedgePolicy get_hedge_policy_;
  HedgePolicy put_hedge_policy_;
  // For a PUT that is a query's round, and that no later PUT repeats (journal/one-round-wake.md).
  HedgePolicy awaited_put_hedge_policy_;
  ByteRateMeter large_get_meter_;
  StoreMonitor monitor_;
  UploadPacer upload_pacer_;
  std::atomic<bool> is_checking_reachability_ = false;
  std::atomic<TimePoint> next_probe_time_ = TimePoint::min();
};

}  // namespace

std::shared_ptr<ObjectStore> CreateScheduledStore(std::shared_ptr<ObjectStore> backend,
                                                  const StoreSchedulerOptions& options) {
  return std::make_shared<ScheduledStore>(std::move(backend), options);
}

}  // namespace wakedb
