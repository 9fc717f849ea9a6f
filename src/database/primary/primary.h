#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <vector>

#include "database/api/administration.h"
#include "database/common/database_copy.h"
#include "database/primary/commit_pipeline.h"
#include "database/primary/repetition_guard.h"
#include "database/primary/snapshot_writer.h"
#include "database/primary/unlock_policy.h"
#include "database/primary/write_queue.h"
#include "database/primary/write_transaction.h"
#include "database/transaction/starvation_detector.h"

namespace wakedb {

// A replica's subscription, as its primary sees it. No call suspends.
class PrimaryObserver {
 public:
  // The primary has a new confirmed commit, base or state.
  virtual void NotifyChange() = 0;
  virtual ReplicaStatus GetReplicaStatus() = 0;

 protected:
  ~PrimaryObserver() = default;
};

// What the query that starts a wake needs from the claim.
enum class WakeIntent : uint8_t {
  kRead,         // Nothing (F2).
  kTransaction,  // Its confirmation.
  kCommit,       // Also that it waits for the query's commit, and stores it (C8).
};

// This node's ownership of one database, from a wake to the next sleep, within one epoch.
// Thread-safe.
class Primary final : public DatabaseCopy, public std::enable_shared_from_this<Primary> {
 public:
  // The state only advances.
  enum class State : uint8_t {
    kClaiming,  // Programs run, but their results and commits wait for the claim or for F2.
    kActive,
    kQuiescing,  // Only stateless reads and programs that have already started may run.
    kReleasing,  // The releasing compare-and-swap may have been sent.
    kClosed,
  };

  // Each overrides those before it.
  enum class ReleaseMode : uint8_t { kRetainClaim, kSleep };

  // `pages` holds every commit of the epochs up to that of `manifest`. `read_time` is when the GET
  // of `manifest` was sent, or nothing if it comes from the manifest cache (C7). With
  // `resumed`, which `manifest` must show, ResumeOwnership() takes the place of the claim.
  Primary(const NodeContext& node, std::string name, const VersionedManifest& manifest,
          std::shared_ptr<PageStore> pages, std::shared_ptr<StreamWriter> stream,
          RetainedClaims& retained_claims, std::optional<TimePoint> read_time,
          const RetainedClaim* resumed = nullptr);

  // Advances to kActive, or to kClosed if the claim is not confirmed. `inherited_tail` must hold
  // the commits that follow the base of the pages. An error in it fails the claim.
  void ClaimOwnership(const Result<std::optional<LayerId>>& inherited_tail, WakeIntent intent);

  // C9: advances to kActive, or to kClosed if another caller has removed `claim`. Never suspends.
  void ResumeOwnership(const RetainedClaims::ClaimRef& claim, WakeIntent intent);

  // C7: reports the nonce of the live manifest that a GET sent at `read_time` has found, if any.
  // After a mismatch the primary closes, unless its claim has been sent with commits and decides.
  void VerifyCachedManifest(std::optional<UniqueId> nonce, TimePoint read_time);
  // Until it succeeds, nothing that was computed from this object may leave the node. It fails with
  // kFenced if the primary has closed without that proof.
  Status WaitForVerification(TimePoint deadline);

  // Lets running transactions finish for a while, then ends the epoch (C3), in the background.
  // With kRetainClaim the epoch continues, if the node has room for its claim (C9).
  void StartRelease(ReleaseMode mode);
  // The same with a tombstone, if `may_delete` accepts the manifest that this replaces (D5). It
  // takes the place of an earlier deletion.
  void StartDeletion(DeletionMode mode, ManifestPredicate may_delete);
  // Delays new activities, and starts a release if the existing ones end by `deadline`. So it rolls
  // back no transaction. It gives up earlier if no activity ends, or nothing commits, during one
  // `stall_timeout`. Returns whether it started the release. Calls must not overlap.
  bool TryStartRelease(Duration stall_timeout, TimePoint deadline);
  bool TryStartSleep() override;
  // Precedes a release that can wait. An overdue compaction continues after `deadline`, and its
  // failure is no error.
  Status FinishOverdueCompaction(TimePoint deadline);
  // Ends the epoch without the manifest. The stream's other databases are taken over.
  void StopStream(TimePoint deadline) { stream_->CloseStream(deadline); }
  // Starts a flush, compaction or idle release if one is due. Never suspends.
  void RunMaintenance();
  // Starts a flush before it is due, unless one runs or has nothing to store. Never suspends.
  bool TryStartFlush();
  bool IsFlushing() const { return is_flushing_; }

  // Refuses a request that was sent for an earlier state of the database. The request itself may
  // have started the epoch after `observed_epoch`.
  Status CheckObservedEpoch(std::optional<Epoch> observed_epoch) const;
  Epoch GetEpoch() const { return snapshots_.GetEpoch(); }

  StreamId GetStreamId() const { return stream_->GetId(); }
  State GetState() const { return state_; }
  bool IsClosedForDeletion() const { return is_deleting_ && state_ == State::kClosed; }
  TimePoint GetWakeTime() const { return wake_time_; }
  Status WaitForState(State state, TimePoint deadline);
  // Keeps `resource` until the result is destroyed or the claim ends. The destructor of `resource`
  // must not suspend or call this object.
  std::shared_ptr<void> HoldDuringClaim(std::shared_ptr<void> resource);
  // After StartRelease(), waits until the wake packs are written or their update has failed.
  void WaitForWakePacks(TimePoint deadline) { release_completion_.WaitForValue(deadline); }

  // Null unless a takeover still waits for its claim. Until then, reads should hold a permit while
  // they run.
  Semaphore* GetTakeoverReadPermits() {
    return state_ == State::kClaiming && is_takeover_ ? &takeover_read_permits_ : nullptr;
  }

  // Whether the claim is confirmed and no release can have been sent (C1, C3).
  bool HoldsClaim() const {
    const State state = state_;
    return state == State::kActive || state == State::kQuiescing;
  }
  // These four are those of StreamWriter, for the confirmed state, while the claim holds (F1).
  bool HasLease(WallTime send_time) { return stream_->HasLease(send_time) && HoldsClaim(); }
  TimePoint GetProofTime();
  bool HasProof(const RequestTimes& request) { return stream_->HasProof(request) && HoldsClaim(); }
  Status WaitForProof(TimePoint deadline,
                      const RequestTimes& request = {.arrival_time = GetTime()});
  WallTime GetLeaseExpiry() const { return stream_->GetLeaseExpiry(); }
  // While the claim of a wake is pending, another GET may give the proof of F2 sooner. Starts one
  // unless one is running. Returns false if no such GET is possible.
  bool StartManifestRead();
  // Like StartManifestRead(), but then waits for that GET or for the claim.
  bool WaitForManifestRead(TimePoint deadline);
  // The manifest GET alone proves the confirmed state fresh as of this time (F2).
  TimePoint GetInitialFreshTime() const { return fresh_as_of_; }

  // Registers a program that may write or leave state behind. While the pointer exists the
  // database does not sleep, and a release waits for it. Null once a release has started.
  std::shared_ptr<void> BeginActivity();

  // Both start on the head snapshot. The first waits for the write lock.
  Result<std::shared_ptr<WriteTransaction>> BeginWrite(const std::stop_token& stop_token,
                                                       TimePoint deadline = kNoDeadline);
  std::shared_ptr<WriteTransaction> BeginUnlockedWrite() { return CreateTransaction(false); }
  // Needs the write lock. After an error the commit did not and will not take effect.
  Status CommitWrite(WriteSet& write_set, ReadContext& context,
                     Duration max_wait_time = Duration::max(),
                     const std::optional<RequestKey>& request_key = std::nullopt);
  RepetitionGuard& GetRepetitionGuard() { return repetition_guard_; }
  WriteQueue& GetWriteQueue() { return *write_queue_; }
  UnlockPolicy& GetUnlockPolicy() { return unlock_policy_; }
  CommitPipeline& GetPipeline() { return pipeline_; }
  RowidAllocator& GetRowidAllocator() { return rowid_allocator_; }
  // Makes writers report the rowids of all tables. Returns the last commit that may not have.
  Lsn StartTrackingRowids();
  StarvationDetector& GetStarvationDetector() { return starvation_detector_; }

  // Puts every commit appended before the call into the manifest's snapshot.
  Status FlushTail();
  // Compacts until the manifest's snapshot has no layer of an ancestor, also after `deadline`.
  Status ReplaceInheritedLayers(TimePoint deadline);

  Usage GetLocalUsage() const override {
    return DatabaseCopy::GetLocalUsage() + Usage{.wake_count = 1};
  }
  Usage GetTotalUsage() { return snapshots_.GetTotalUsage(); }
  // Returns the current totals once the manifest has at least those, or nothing at `deadline`.
  // During a flush, which stores them at its end, it returns nothing at once.
  std::optional<Usage> StoreUsage(TimePoint deadline);
  // Fails with kFenced, having added nothing, once a release may have read the final totals.
  Status AddReplicaUsage(const Usage& usage);

  // A query that fails after it has woken the database leaves its GET of the manifest to the timing
  // of the next answer, usually that of its retry.
  void AddUnreportedGet() { ++unreported_get_count_; }
  uint32_t TakeUnreportedGets() {
    return unreported_get_count_ > 0 ? unreported_get_count_.exchange(0) : 0;
  }

  // The database does not sleep while an observer exists.
  void AddObserver(std::weak_ptr<PrimaryObserver> observer);
  std::vector<std::shared_ptr<PrimaryObserver>> GetObservers();

 private:
  void AdvanceState(State state);
  // Returns whether `nonce` is that of the first manifest or of the claim.
  bool FinishManifestRead(std::optional<UniqueId> nonce, TimePoint read_time);
  // Opens the pipeline to the log, once this node is the owner.
  void Activate(bool hedges_first_commit);
  std::shared_ptr<WriteTransaction> CreateTransaction(bool is_locked);
  void HandleConfirmation(Lsn lsn);
  void NotifyObservers();
  void FlushIfDue();
  // Bounds the layers of a database that is never awake for long. It makes one attempt per epoch,
  // so a compaction that fails cannot keep the database awake. Returns whether that attempt runs.
  bool StartOverdueCompaction();
  // Flushes the log tail while the node has no memory for `added_bytes` more.
  Status ReserveTail(size_t added_bytes, TimePoint deadline);
  void SpawnSnapshotTask(std::atomic<bool>& is_running, std::string_view operation,
                         Status (SnapshotWriter::*function)());
  // Returns whether the release was confirmed.
  bool RunRelease();
  void CloseIfFenced(const Status& status);
  // One attempt at the pending deletion, or else at a release.
  Status EndEpoch(const std::function<void()>& end_lease);
  bool TryRetainClaim(const std::function<void()>& end_lease);

  const std::shared_ptr<StreamWriter> stream_;
  RetainedClaims& retained_claims_;
  const bool is_takeover_;
  const UniqueId initial_nonce_;
  std::atomic<TimePoint> fresh_as_of_;
  const TimePoint wake_time_ = GetTime();
  const std::shared_ptr<WriteQueue> write_queue_ = std::make_shared<WriteQueue>();
  // All reads that waited for a takeover start together, and each would open a connection.
  Semaphore takeover_read_permits_{1};
  Semaphore requested_flush_permit_{1};
  CommitPipeline pipeline_;
  SnapshotWriter snapshots_;
  UnlockPolicy unlock_policy_;
  RepetitionGuard repetition_guard_{GetPages(), GetNode().clock};
  RowidAllocator rowid_allocator_{pipeline_.GetConfirmedLsn()};
  std::atomic<Lsn> untracked_lsn_ = std::numeric_limits<Lsn>::max();
  StarvationDetector starvation_detector_;
  std::atomic<bool> is_flushing_ = false;
  std::atomic<bool> is_compacting_ = false;
  std::atomic<bool> has_overdue_attempt_ = false;
  std::atomic<bool> is_updating_packs_ = false;
  std::atomic<bool> is_checkpointing_usage_ = false;
  Semaphore usage_store_permit_{1};
  // Used only by RunMaintenance().
  TimePoint pack_update_time_ = wake_time_;
  Future<std::monostate> release_completion_;
  std::atomic<bool> is_release_started_ = false;
  // Written under `mutex_`.
  std::atomic<ReleaseMode> release_mode_ = ReleaseMode::kRetainClaim;
  // Whether the last call of EndEpoch() has tried a deletion, and not found it refused.
  std::atomic<bool> is_deleting_ = false;
  struct Deletion {
    DeletionMode mode = DeletionMode::kRestorable;
    ManifestPredicate may_delete;
  };
  std::shared_ptr<const Deletion> pending_deletion_ ABSL_GUARDED_BY(mutex_);

  std::mutex mutex_;
  ConditionVariable changed_;
  // Beside `state_`, which every query reads too.
  std::atomic<uint32_t> unreported_get_count_ = 0;
  // Written under `mutex_`.
  std::atomic<State> state_ = State::kClaiming;
  std::atomic<bool> is_verified_;
  size_t activity_count_ = 0;
  bool delays_activities_ = false;
  // Of the GETs for F2, one of which runs at a time. After a failure or a mismatch none follows.
  size_t manifest_read_count_ = 0;
  bool is_reading_manifest_;
  bool allows_manifest_reads_ = !is_takeover_;
  std::vector<std::weak_ptr<PrimaryObserver>> observers_;
  std::list<std::shared_ptr<void>> claim_resources_;
};

}  // namespace wakedb
