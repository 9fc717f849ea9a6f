#include "log/stream_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <map>
#include <numeric>

#include "base/metrics.h"
#include "log/segment_encoder.h"
#include "log/segment_pipeline.h"
#include "log/stream_objects.h"
#include "log/upload_budget.h"
#include "runtime/refusal.h"
#include "runtime/sync.h"
#include "store/scale_duration.h"

namespace wakedb {
namespace {

// Probes overlap, so the lease lapses only if this many minus one in a row are slow.
constexpr int kProbesPerLease = 5;
// A probe that outlasts the lease still proves the requests that arrived before it was sent.
constexpr Duration kMinProbeTimeout = 5s;
constexpr int kLatencySmoothing = 16;
constexpr Duration kStoreTimeout = 30s;
// No commit waits for a slot that later ones repeat, so it is hedged only before it fills the
// window.
constexpr int kHedgeWindowDivisor = 4;
// The slots that follow that of a hedged record. PUTs of different keys are more independent than
// attempts of one (journal/first-transaction.md).
constexpr size_t kHedgeSlotCount = 2;
// Once half of the window is in use, slots are apart by the oldest one's age divided by this. The
// other half then lasts 40 times as long as the first, so one slow upload stops no other commit.
constexpr int kPacingAgeDivisor = 8;
constexpr Duration kFailedSlotRetryDelay = 200ms;
// If the GET of a listing check takes longer, a COPY of the stream marker starts beside it.
constexpr Duration kMarkerCopyDelay = 300ms;
constexpr uint64_t kDeleteBatchSize = 1024;
// A running writer spreads a batch over this many round trips. A burst would occupy the connections
// of its PUTs, and open others that expire before the next batch.
constexpr size_t kMaxDeleteRoundCount = 48;
constexpr size_t kMinDeleteConcurrency = 4;

// A smaller slot times out sooner, and fills little of the bulk window.
constexpr size_t kMinResentBytes = 256 * kKiB;
constexpr Duration kMinResendDelay = 1s;
// A resend that the first upload outruns shows a queue, which further resends would lengthen.
constexpr Duration kSpuriousResendBackoff = 30s;

struct WriterMetrics {
  prometheus::Counter& records =
      RegisterCounter("wakedb_log_records_total", "Records appended to the log.");
  prometheus::Counter& segment_bytes =
      RegisterCounter("wakedb_log_segment_bytes_total", "Stored bytes of confirmed log segments.");
  prometheus::Histogram& slot_latency = RegisterLatencyHistogram(
      "wakedb_log_slot_seconds", "Time from the first attempt of a log slot to its confirmation.");
  prometheus::Counter& lease_lapses =
      RegisterCounter("wakedb_log_lease_lapses_total", "Leases that were renewed after expiry.");
  prometheus::Counter& fenced_streams =
      RegisterCounter("wakedb_log_fenced_streams_total", "Streams that a seal stopped.");
  prometheus::Counter& deleted_slots =
      RegisterCounter("wakedb_log_deleted_slots_total", "Log slots that their writer deleted.");
};

WriterMetrics& GetMetrics() {
  static WriterMetrics metrics;
  return metrics;
}

// The latency of the last confirmed slot in each size class, which spans a factor of two.
class UploadLatencies {
 public:
  void RecordLatency(size_t size_bytes, Duration latency) {
    // A stale sample of a similar size would hide a new queue.
    samples_.erase(samples_.begin(), samples_.upper_bound(std::bit_width(4 * size_bytes)));
    samples_[std::bit_width(size_bytes)] = {size_bytes, latency};
  }

  // The least latency that a sample predicts. A smaller slot's latency is scaled by the size.
  std::optional<Duration> EstimateLatency(size_t size_bytes) const {
    std::optional<Duration> estimate;
    for (const auto& [size_class, sample] : samples_) {
      const double size_ratio = static_cast<double>(size_bytes) / sample.size_bytes;
      const Duration latency = ScaleDuration(sample.latency, std::max(1.0, size_ratio));
      estimate = std::min(estimate.value_or(latency), latency);
    }
    return estimate;
  }

 private:
  struct Sample {
    size_t size_bytes = 0;
    Duration latency{};
  };

  std::map<int, Sample> samples_;
};

struct SlotUpload {
  SlotNumber slot;
  SharedBytes bytes;
  TimePoint first_attempt_time;
  WallTime wall_time;
  std::shared_ptr<Future<bool>> listing_check;
  // Shared by the copies. The first upload that decides the slot stops the other one.
  std::stop_source stop_source;
};

struct ResendCandidate {
  SlotUpload upload;
  TimePoint wait_start_time;
  // The peak of the stream's bytes in flight during this upload.
  size_t max_uploading_bytes = 0;
};

// All its fibers run on the system worker and confirmation handlers do not suspend, so handler
// calls are serial and ordered without a lock.
class PipelinedWriter final : public StreamWriter,
                              public std::enable_shared_from_this<PipelinedWriter> {
 public:
  PipelinedWriter(const StreamObjects& objects, const StreamOptions& options)
      : objects_(objects), options_(options), pipeline_(objects.GetId(), options) {}

  void StartFibers() {
    SpawnSystemFiber([self = shared_from_this()] { self->RunBatchLoop(); });
    SpawnSystemFiber([self = shared_from_this()] { self->RunProbeLoop(); });
    SpawnSystemFiber([self = shared_from_this()] { self->RunTrimLoop(); });
    SpawnSystemFiber([self = shared_from_this()] { self->RunDeleteLoop(); });
  }

  StreamId GetId() const override { return objects_.GetId(); }

  SlotNumber GetNextUnattemptedSlot() override {
    const std::lock_guard lock(mutex_);
    return pipeline_.GetNextSlot();
  }

  std::shared_ptr<LogAppender> CreateAppender(ConfirmationHandler on_confirmed,
                                              bool hedges_first_record) override {
    return std::make_shared<Appender>(
        shared_from_this(),
        AppenderState{std::move(on_confirmed), JitterFlushThreshold(options_.max_retained_slots),
                      hedges_first_record});
  }

  Status WaitForCapacity(TimePoint deadline, const LogAppender* appender,
                         size_t payload_bytes) override {
    // In an outage, a record would only turn its request's refusal into an unknown outcome.
    const TimePoint stall_time = GetTime() - options_.lease_duration - kMinProbeTimeout;
    if (const TimePoint proof_time = proof_time_;
        proof_time != TimePoint::min() && proof_time < stall_time)
      RETURN_IF_ERROR(WaitForProof(deadline, {.arrival_time = stall_time}));
    std::unique_lock lock(mutex_);
    // Probes succeed in an outage of writes.
    if (!progress_.WaitUntil(lock, deadline, [&] {
          return stopped_ || !IsPacing() ||
                 std::max(last_confirmation_time_, pipeline_.GetOldestAttemptTime()) >= stall_time;
        })) {
      return MakeError(ErrorCode::kUnavailable,
                       "the object store confirms no slot of log stream {}", GetId().ToString());
    }
    const AppenderState* const state =
        appender != nullptr ? &static_cast<const Appender*>(appender)->GetState() : nullptr;
    if (!progress_.WaitUntil(lock, deadline, [&] {
          return stopped_ ||
                 (pipeline_.HasCapacity(state) && !pipeline_.IsBulkQueueFull(state, payload_bytes));
        })) {
      const bool has_capacity = pipeline_.HasCapacity(state);
      lock.unlock();
      static RefusalReporter reporter("log");
      return reporter.RefuseRequest(
          /*database_name=*/{},
          has_capacity ? "the log has more large commits than the object store accepts"
                       : fmt::format("the database has its share of the log's {} unconfirmed bytes",
                                     options_.max_unconfirmed_bytes));
    }
    return CheckRunning();
  }

  // A hypervisor may hide a pause from the monotonic clock, and correct only the wall clock.
  bool HasLease(WallTime send_time) override {
    return GetTime() < lease_expiry_.load() && GetWallTime() < lease_wall_expiry_.load() &&
           !stopped_ && send_time < lease_wall_expiry_.load();
  }

  TimePoint GetProofTime() override { return stopped_ ? TimePoint::min() : proof_time_.load(); }

  WallTime GetLeaseExpiry() override { return lease_wall_expiry_; }

  Status WaitForProof(TimePoint deadline, const RequestTimes& request) override {
    if (HasProof(request)) return {};
    std::unique_lock lock(mutex_);
    if (!stopped_) RequestProbeLocked();
    if (!progress_.WaitUntil(lock, deadline, [&] { return stopped_ || HasProof(request); })) {
      return MakeError(ErrorCode::kUnavailable, "the object store has not renewed the lease of {}",
                       GetId().ToString());
    }
    return CheckRunning();
  }

  bool IsStopped() override { return stopped_; }
  void WaitUntilStopped() override { WaitForStop(kNoDeadline); }

  Status FinishRecordCopies(TimePoint deadline) override {
    std::unique_lock lock(mutex_);
    // The first round ends the repetition of the records (A6), and the second that of their copies.
    for (int round = 0; round < 2; ++round) {
      pipeline_.ExcludeStartedSlotsFromCopies();
      const auto is_confirmed = [&, end_slot = pipeline_.GetNextSlot()] {
        return stopped_ || pipeline_.GetConfirmedWatermark() >= end_slot;
      };
      if (progress_.WaitUntil(lock, deadline, is_confirmed)) continue;
      return MakeError(ErrorCode::kUnavailable, "slot {} of log stream {} is not confirmed yet",
                       pipeline_.GetConfirmedWatermark(), GetId().ToString());
    }
    return {};
  }

  void CloseStream(TimePoint deadline) override {
    StopStream();
    RaiseTrimMark(deadline);
    DeleteSlotsBelow(stored_mark_, deadline, kMaxDeleteConcurrency);
  }

 private:
  class Appender final : public LogAppender {
   public:
    Appender(std::shared_ptr<PipelinedWriter> writer, AppenderState state)
        : writer_(std::move(writer)), state_(std::make_shared<AppenderState>(std::move(state))) {}

    Result<Lsn> AppendRecord(RecordRef record) override {
      return writer_->QueueRecord(state_, std::move(record));
    }

    void ReleaseRecords(Lsn lsn) override {
      const std::lock_guard lock(writer_->mutex_);
      writer_->pipeline_.ReleaseRecords(*state_, lsn);
    }

    bool IsHoldingBackTrim() override {
      const std::lock_guard lock(writer_->mutex_);
      return writer_->pipeline_.IsHoldingBackTrim(*state_);
    }

    // Needs the writer's mutex.
    const AppenderState& GetState() const { return *state_; }

   private:
    const std::shared_ptr<PipelinedWriter> writer_;
    const std::shared_ptr<AppenderState> state_;
  };

  Status CheckRunning() const {
    if (!stopped_) return {};
    return MakeError(ErrorCode::kFenced, "log stream {} has stopped", GetId().ToString());
  }

  // Returns false if the stream still runs at `deadline`.
  bool WaitForStop(TimePoint deadline) {
    std::unique_lock lock(mutex_);
    return stop_requested_.WaitUntil(lock, deadline, [&] { return stopped_.load(); });
  }

  // Returns false if the stream had already stopped.
  bool StopStream() {
    const std::lock_guard lock(mutex_);
    if (stopped_.exchange(true)) return false;
    batch_ready_.NotifyAll();
    progress_.NotifyAll();
    stop_requested_.NotifyAll();
    return true;
  }

  // A5.
  void HandleSeal(SlotNumber slot) {
    if (!StopStream()) return;
    GetMetrics().fenced_streams.Increment();
    spdlog::warn("stream_fenced stream={} slot={}", GetId().ToString(), slot);
  }

  Result<Lsn> QueueRecord(const std::shared_ptr<AppenderState>& appender, RecordRef record) {
    const std::lock_guard lock(mutex_);
    RETURN_IF_ERROR(CheckRunning());
    const bool was_batching = pipeline_.CanStartSlot();
    RETURN_IF_ERROR(pipeline_.QueueRecord(appender, std::move(record)));
    has_hedged_record_ |= std::exchange(appender->hedges_next_record, false);
    if (pipeline_.CanStartSlot() && (!was_batching || IsBatchDue())) batch_ready_.NotifyAll();
    GetMetrics().records.Increment();
    return appender->first_queued_lsn;
  }

  // Whether the queued records should not wait for the batch interval. Needs `mutex_`.
  bool IsBatchDue() const {
    return pipeline_.HasFullSegment() || (has_hedged_record_ && pipeline_.HasSpareSlots());
  }

  // Needs `mutex_`.
  bool IsPacing() const {
    return !pipeline_.HasSpareSlots() &&
           pipeline_.GetConfirmedWatermark() < pipeline_.GetNextSlot();
  }

  // When the slot that follows one of `start_time` is due. Needs `mutex_`.
  TimePoint GetBatchTime(TimePoint start_time, Duration interval) const {
    if (!IsPacing()) return start_time + interval;
    const Duration age = start_time - pipeline_.GetOldestAttemptTime();
    return start_time + std::max(interval, age / kPacingAgeDivisor);
  }

  void RunBatchLoop() {
    TimePoint start_time = GetTime();
    Duration interval{};
    std::unique_lock lock(mutex_);
    while (true) {
      batch_ready_.WaitUntil(lock, kNoDeadline,
                             [&] { return stopped_ || pipeline_.CanStartSlot(); });
      const TimePoint batch_time = GetBatchTime(start_time, interval);
      const bool is_busy = GetTime() < batch_time;
      const auto is_due = [&] { return IsBatchDue() || GetTime() >= batch_time; };
      batch_ready_.WaitUntil(lock, batch_time, [&] {
        return stopped_ || is_due() || GetBatchTime(start_time, interval) < batch_time;
      });
      if (stopped_) return;
      // A confirmation can bring the slot forward, or lower the limit of bulk bytes.
      if (!is_due() || !pipeline_.CanStartSlot()) continue;
      start_time = GetTime();
      interval = std::min(options_.batch_interval,
                          std::max(options_.min_batch_interval, mean_slot_latency_ / 2));
      const bool is_hedged = std::exchange(has_hedged_record_, false) && pipeline_.HasSpareSlots();
      SegmentBatch batch = pipeline_.StartSlot(start_time);
      const bool expects_repetition =
          (is_busy || is_hedged) && pipeline_.CanRepeatSlot() &&
          2 * batch.parts.back()->byte_count <= options_.max_repeated_bytes;
      StoreContext context{.priority = StorePriority::kCommit};
      if (expects_repetition)
        context.min_hedge_interval = interval * options_.window / kHedgeWindowDivisor;
      SpawnSlotWrite(std::move(batch), context);
      if (!is_hedged || !expects_repetition) continue;
      for (size_t count = 0; count < kHedgeSlotCount && pipeline_.CanRepeatSlot(); ++count)
        SpawnSlotWrite(pipeline_.StartSlot(start_time), context);
    }
  }

  void SpawnSlotWrite(SegmentBatch batch, const StoreContext& context) {
    SpawnFiber([self = shared_from_this(), batch = std::move(batch), context]() mutable {
      const SlotNumber slot = batch.header.slot;
      const SharedBytes bytes = self->encoder_.EncodeBatch(std::move(batch));
      self->WriteSlot(slot, bytes, context);
    });
  }

  void WriteSlot(SlotNumber slot, const SharedBytes& bytes, StoreContext context) {
    const TimePoint first_attempt_time = GetTime();
    SlotUpload upload{slot, bytes, first_attempt_time, GetWallTime(),
                      StartListingCheck(first_attempt_time)};
    if (const size_t size_bytes = bytes->size(); size_bytes >= kMinBulkRecordBytes) {
      context.min_attempt_timeout = GetUploadTimeout(size_bytes, last_slot_latency_);
      context.stop_token = upload.stop_source.get_token();
      context.admit_hedge = [self = shared_from_this(), size_bytes, first_attempt_time,
                             stop_token = context.stop_token] {
        if (stop_token.stop_requested()) return false;
        const std::lock_guard lock(self->mutex_);
        return self->upload_budget_.TryChargeHedge(size_bytes, first_attempt_time, GetTime());
      };
    }
    if (bytes->size() >= kMinResentBytes)
      resend_candidates_.emplace(slot, ResendCandidate{upload, first_attempt_time});
    uploading_bytes_ += bytes->size();
    UploadSlot(upload, context);
  }

  // Starts a second upload of a slot that takes much longer than recent slots predict for all bytes
  // in flight, while later requests renew the lease.
  void ResendLostSlot() {
    const TimePoint now = GetTime();
    for (auto& [slot, candidate] : resend_candidates_) {
      candidate.max_uploading_bytes = std::max(candidate.max_uploading_bytes, uploading_bytes_);
      // A pause of the store does not count, because a backlog follows it.
      if (!HasLease({})) candidate.wait_start_time = now;
      // In a queue, other uploads wait too.
      if (now < min_resend_time_ || uploading_bytes_ > candidate.upload.bytes->size() * 3 / 2)
        continue;
      const auto latency = upload_latencies_.EstimateLatency(candidate.max_uploading_bytes);
      if (!latency || now < candidate.wait_start_time + kMinResendDelay + 2 * *latency) continue;
      min_resend_time_ = now + kSpuriousResendBackoff;
      SpawnFiber([self = shared_from_this(), upload = candidate.upload] {
        const StoreContext context{
            .priority = StorePriority::kCommit,
            .min_attempt_timeout = GetUploadTimeout(upload.bytes->size(), {}),
            .stop_token = upload.stop_source.get_token(),
            .admit_hedge = [] { return false; }};
        if (self->UploadSlot(upload, context)) self->min_resend_time_ = GetTime();
      });
    }
  }

  // A2: sends identical bytes until the slot is decided or the stream stops. Returns whether this
  // call confirmed the slot.
  bool UploadSlot(SlotUpload upload, StoreContext context) {
    auto& [slot, bytes, first_attempt_time, wall_time, listing_check, stop_source] = upload;
    const TimePoint start_time = GetTime();
    while (!stopped_) {
      context.deadline = GetTime() + kStoreTimeout;
      const auto other_content = objects_.CreateSlot(slot, bytes, context);
      if (stop_source.stop_requested()) return false;
      if (other_content) {
        stop_source.request_stop();
        uploading_bytes_ -= bytes->size();
        resend_candidates_.erase(slot);
        // Damaged bytes may be a seal's, and this slot can never be confirmed in either case.
        if (other_content->has_value()) {
          HandleSeal(slot);
          return false;
        }
        while (listing_check && !*listing_check->WaitForValue()) {
          if (WaitForStop(GetTime() + AddJitter(kFailedSlotRetryDelay))) return false;
          listing_check = StartListingCheck(GetTime());
        }
        GetMetrics().segment_bytes.Increment(bytes->size());
        upload_latencies_.RecordLatency(bytes->size(), GetTime() - start_time);
        ConfirmSlot(slot, bytes->size(), first_attempt_time, wall_time);
        return true;
      }
      spdlog::warn("log_slot_retry stream={} slot={} error={:?}", GetId().ToString(), slot,
                   other_content.error().message);
      WaitForStop(GetTime() + AddJitter(kFailedSlotRetryDelay));
    }
    return false;
  }

  void ConfirmSlot(SlotNumber slot, size_t size_bytes, TimePoint first_attempt_time,
                   WallTime wall_time) {
    const Duration latency = GetTime() - first_attempt_time;
    GetMetrics().slot_latency.Observe(ToSeconds(latency));
    std::vector<Confirmation> confirmations;
    {
      const std::lock_guard lock(mutex_);
      if (stopped_) return;
      // The cap keeps one stalled PUT from changing the interval.
      mean_slot_latency_ +=
          (std::min(latency, 4 * options_.batch_interval) - mean_slot_latency_) / kLatencySmoothing;
      last_confirmation_time_ = GetTime();
      last_slot_latency_ = latency;
      upload_budget_.RecordConfirmation(size_bytes, latency, last_confirmation_time_);
      confirmations =
          pipeline_.ConfirmSlot(slot, last_confirmation_time_, objects_.GetSmallWriteLatency());
      if (pipeline_.CanStartSlot()) batch_ready_.NotifyAll();
      ExtendLeaseLocked(first_attempt_time, wall_time);
    }
    for (const auto& [appender, lsn] : confirmations) appender->on_confirmed(lsn);
  }

  void ExtendLeaseLocked(TimePoint start_time, WallTime wall_time) {
    const TimePoint old_expiry = lease_expiry_;
    if (start_time + options_.lease_duration > old_expiry) {
      lease_wall_expiry_ =
          wall_time + std::chrono::floor<WallTime::duration>(options_.lease_duration);
      lease_expiry_ = start_time + options_.lease_duration;
      proof_time_ = start_time;
    }
    if (old_expiry != TimePoint::min() && old_expiry <= GetTime() && HasLease({})) {
      GetMetrics().lease_lapses.Increment();
    }
    progress_.NotifyAll();
  }

  // F1. A busy stream needs no probes, because its slots renew the lease.
  void RunProbeLoop() {
    const Duration interval = options_.lease_duration / kProbesPerLease;
    do {
      ResendLostSlot();
      const std::lock_guard lock(mutex_);
      // Read under the lock: the probed slot must be unattempted at this time.
      const TimePoint now = GetTime();
      if (pipeline_.CanProbeSlot() &&
          lease_expiry_.load() <= now + options_.lease_duration - interval) {
        SpawnFiber([self = shared_from_this(), slot = pipeline_.GetNextSlot(), now,
                    wall_time = GetWallTime()] { self->ProbeSlot(slot, now, wall_time); });
      }
      // A probe that takes longer than the lease renews none, so more would only lengthen a queue.
    } while (
        !WaitForStop(GetTime() + std::max(interval, last_probe_latency_.load() / kProbesPerLease)));
  }

  // At most one such probe is in flight, and the requests that arrive meanwhile share the next.
  // If it proves nothing, they wait for RunProbeLoop() or a slot.
  void RequestProbeLocked() {
    is_probe_requested_ = true;
    if (std::exchange(is_serving_probe_requests_, true)) return;
    SpawnSystemFiber([this, self = shared_from_this()] {
      std::unique_lock lock(mutex_);
      while (std::exchange(is_probe_requested_, false) && pipeline_.CanProbeSlot()) {
        const SlotNumber slot = pipeline_.GetNextSlot();
        const TimePoint now = GetTime();
        const WallTime wall_time = GetWallTime();
        lock.unlock();
        ProbeSlot(slot, now, wall_time);
        lock.lock();
      }
      is_serving_probe_requests_ = false;
    });
  }

  void ProbeSlot(SlotNumber slot, TimePoint start_time, WallTime wall_time) {
    const TimePoint deadline = start_time + std::max(options_.lease_duration, kMinProbeTimeout);
    const auto listing_check = StartListingCheck(start_time);
    StoreContext context{
        .deadline = deadline, .priority = StorePriority::kCommit, .proves_liveness = true};
    // Slow probes overlap, so each is a hedge of the previous one.
    if (last_probe_latency_.load() > options_.lease_duration / kProbesPerLease)
      context.min_hedge_interval = deadline - start_time;
    const Result<SlotContent> content = objects_.ReadSlot(slot, context);
    if (!content) return;
    last_probe_latency_ = GetTime() - start_time;
    if (content->kind == SlotKind::kEmpty) {
      if (listing_check && !*listing_check->WaitForValue()) return;
      const std::lock_guard lock(mutex_);
      upload_budget_.RecordAnswer(GetTime());
      pipeline_.SetProbeLatency(GetTime() - start_time, GetTime());
      if (pipeline_.CanStartSlot()) batch_ready_.NotifyAll();
      ExtendLeaseLocked(start_time, wall_time);
    } else if (content->kind != SlotKind::kSegment) {
      HandleSeal(slot);
    }
  }

  // C6: a purge cannot seal a stream that has lost its trim mark and its marker, and proceeds if
  // its node is down. So after a gap in the heartbeats, a request must find one of them. Returns
  // null unless the request of `start_time` has to wait for that because it has no lease, and
  // otherwise a future that is true if one has. Requests share one check per lease duration.
  std::shared_ptr<Future<bool>> StartListingCheck(TimePoint start_time) {
    if (options_.get_last_heartbeat_gap_time() <= listed_time_.load()) return nullptr;
    const std::lock_guard lock(mutex_);
    if (!listing_check_ || start_time > listing_check_time_ + options_.lease_duration) {
      listing_check_time_ = start_time;
      listing_check_ = std::make_shared<Future<bool>>();
      SpawnFiber([self = shared_from_this(), check = listing_check_] {
        check->SetValue(self->CheckStreamIsListed());
      });
      SpawnFiber([self = shared_from_this(), check = listing_check_] {
        if (!check->WaitForValue(GetTime() + kMarkerCopyDelay) && self->CopyStreamMarker())
          check->SetValue(true);
      });
    }
    return start_time > lease_expiry_.load() ? listing_check_ : nullptr;
  }

  bool CheckStreamIsListed() {
    const TimePoint start_time = GetTime();
    const auto is_listed = objects_.IsListed({.deadline = start_time + kStoreTimeout,
                                              .priority = StorePriority::kCommit,
                                              .is_steady_state = true});
    if (!is_listed) return false;
    if (*is_listed) {
      listed_time_ = std::max(listed_time_.load(), start_time);
    } else if (StopStream()) {
      spdlog::error("stream_lost stream={}", GetId().ToString());
    }
    return *is_listed;
  }

  // Commits must not depend on GETs. Only a GET stops the stream.
  bool CopyStreamMarker() {
    const TimePoint start_time = GetTime();
    if (!objects_.CopyStreamMarker({start_time + kStoreTimeout, StorePriority::kCommit}))
      return false;
    listed_time_ = std::max(listed_time_.load(), start_time);
    return true;
  }

  void RunTrimLoop() {
    while (!WaitForStop(GetTime() + options_.trim_interval)) {
      RaiseTrimMark(GetTime() + kStoreTimeout);
    }
  }

  // Separate from the trim loop, so that slow deletions do not lengthen a recovery.
  void RunDeleteLoop() {
    while (true) {
      const SlotNumber mark = stored_mark_;
      if (WaitForStop(GetTime() + options_.delete_delay)) return;
      DeleteSlotsBelow(mark, GetTime() + kStoreTimeout, kMinDeleteConcurrency);
    }
  }

  // G1.
  void RaiseTrimMark(TimePoint deadline) {
    std::unique_lock lock(mutex_);
    const SlotNumber slot = pipeline_.AdvanceTrimSlot();
    if (slot <= stored_mark_) return;
    lock.unlock();
    const Status status = objects_.RaiseTrimMark(slot, {deadline, StorePriority::kFlush});
    if (!status) return LogTrimFailure(status.error());
    lock.lock();
    stored_mark_ = std::max(stored_mark_.load(), slot);
  }

  // G2.
  void DeleteSlotsBelow(SlotNumber mark, TimePoint deadline, size_t min_concurrency) {
    std::unique_lock lock(mutex_);
    while (first_undeleted_slot_ < mark) {
      std::vector<SlotNumber> slots(std::min(mark - first_undeleted_slot_, kDeleteBatchSize));
      std::iota(slots.begin(), slots.end(), first_undeleted_slot_);
      lock.unlock();
      const Status status = objects_.DeleteSlots(
          slots, deadline, std::max(min_concurrency, slots.size() / kMaxDeleteRoundCount));
      if (!status) return LogTrimFailure(status.error());
      GetMetrics().deleted_slots.Increment(slots.size());
      lock.lock();
      first_undeleted_slot_ = std::max(first_undeleted_slot_, slots.back() + 1);
    }
  }

  void LogTrimFailure(const Error& error) const {
    spdlog::warn("log_trim_failed stream={} error={:?}", GetId().ToString(), error.message);
  }

  const StreamObjects objects_;
  const StreamOptions options_;
  SegmentEncoder encoder_{options_.max_summarized_segment_bytes};
  // Only the system worker uses these four.
  std::map<SlotNumber, ResendCandidate> resend_candidates_;
  size_t uploading_bytes_ = 0;
  UploadLatencies upload_latencies_;
  TimePoint min_resend_time_ = TimePoint::min();

  // Guards the members below. The atomics are written under it and may be read without it.
  std::mutex mutex_;
  SegmentPipeline pipeline_;
  Duration mean_slot_latency_ = 2 * options_.batch_interval;
  TimePoint last_confirmation_time_ = TimePoint::min();
  UploadBudget upload_budget_{options_.lease_duration, GetTime()};
  ConditionVariable batch_ready_;
  // A slot was confirmed, or the lease was renewed.
  ConditionVariable progress_;
  ConditionVariable stop_requested_;
  // The queue has a record whose appender asked for a hedge.
  bool has_hedged_record_ = false;
  bool is_probe_requested_ = false;
  bool is_serving_probe_requests_ = false;
  SlotNumber first_undeleted_slot_ = 0;
  std::atomic<SlotNumber> stored_mark_ = SlotNumber();
  std::atomic<Duration> last_slot_latency_ = Duration();
  std::atomic<Duration> last_probe_latency_ = Duration();
  std::atomic<bool> stopped_ = false;
  std::atomic<TimePoint> proof_time_ = TimePoint::min();
  // The start of the last request that found the trim mark or the marker. Only the system worker
  // sets it.
  std::atomic<TimePoint> listed_time_ = GetTime();
  // Both need `mutex_`.
  std::shared_ptr<Future<bool>> listing_check_;
  TimePoint listing_check_time_;
  std::atomic<TimePoint> lease_expiry_ = TimePoint::min();
  std::atomic<WallTime> lease_wall_expiry_ = WallTime::min();
};

Status ValidateOptions(const StreamOptions& options) {
  if (options.window == 0 || options.window > kMaxWindow) {
    return MakeError(ErrorCode::kInvalidArgument, "log window must be from 1 to {}, not {}",
                     kMaxWindow, options.window);
  }
  if (options.target_segment_bytes == 0 || options.target_segment_bytes > kMaxRecordPayloadBytes) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "log target_segment_bytes must be from 1 to {}, not {}",
                     kMaxRecordPayloadBytes, options.target_segment_bytes);
  }
  if (options.max_unconfirmed_bytes == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "log max_unconfirmed_bytes must not be 0");
  }
  if (std::min({options.lease_duration, options.trim_interval, options.delete_delay}) < 1ms) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "log lease_duration, trim_interval and delete_delay must be at least 1 ms");
  }
  if (options.lease_duration > kMaxLeaseDuration) {
    return MakeError(ErrorCode::kInvalidArgument, "log lease_duration must be at most {} s",
                     ToSeconds(kMaxLeaseDuration));
  }
  return {};
}

}  // namespace

uint64_t JitterFlushThreshold(uint64_t threshold) {
  return threshold - GenerateRandom() % (threshold / 4 + 1);
}

Result<std::shared_ptr<StreamWriter>> CreateStream(ObjectStore& store, const StreamOptions& options,
                                                   TimePoint deadline, StreamId stream_id) {
  RETURN_IF_ERROR(ValidateOptions(options));
  const StreamObjects objects(store, stream_id);
  const TrimMark mark{objects.GetId(),       0,
                      options.window,        options.lease_duration,
                      options.writer_region, options.writer_node_id};
  RETURN_IF_ERROR(objects.CreateTrimMark(mark, {deadline, StorePriority::kCommit}));
  auto writer = std::make_shared<PipelinedWriter>(objects, options);
  writer->StartFibers();
  return writer;
}

}  // namespace wakedb
