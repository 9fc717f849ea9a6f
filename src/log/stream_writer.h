#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "log/record.h"
#include "runtime/runtime.h"
#include "store/object_store.h"

namespace wakedb {

struct StreamOptions {
  // W: slot n is attempted or probed only when every slot up to n - W is confirmed (A1, F1).
  uint32_t window = 64;
  // Keeps the last slot of the window free for probes, so that reads outlast slow PUTs. Turn it off
  // only to test readers on a full window, which release 0.4.0 writes (journal/log-congestion.md).
  bool reserves_probe_slot = true;
  // L: how long a confirmed slot or a probe lets the owner treat its state as fresh (F1).
  Duration lease_duration = 1s;
  // Least time between the first attempts of two slots, unless a segment is full. The default keeps
  // 24 busy nodes under 2,000 PUT/s (journal/group-commit.md).
  Duration batch_interval = 14ms;
  // On a faster store the interval is half the mean PUT latency, down to this.
  Duration min_batch_interval = 4ms;
  size_t target_segment_bytes = 512 * kKiB;
  // A slot also holds up to this much of the records of the unconfirmed slots before it (A6), so it
  // hedges them without another PUT. 0 stores each record once (journal/group-commit.md).
  size_t max_repeated_bytes = 256 * kKiB;
  // Segments of up to this stored size are copied into the next summary slot, so that a takeover
  // reads fewer objects. 0 writes no summaries (journal/peak-failures.md).
  size_t max_summarized_segment_bytes = 32 * kKiB;
  size_t max_unconfirmed_bytes = 128 * kMiB;
  // The threshold of LogAppender::IsHoldingBackTrim(). It bounds the slots that a recovery reads.
  uint64_t max_retained_slots = 3000;
  // How often the trim mark is raised, if it can move.
  Duration trim_interval = 3s;
  // Least time from raising the mark to deleting the slots below it. Safety does not depend on it:
  // it lets readers finish, and late duplicate PUTs land before the deletion instead of after it.
  Duration delete_delay = 5s;
  // Confirms a record only when all earlier slots of the stream are confirmed, which orders the
  // acknowledgements of different databases. Off because no promise needs that order and every
  // commit then waits for the slowest earlier PUT. Turn it on only to measure against A3
  // (journal/group-commit.md).
  bool acknowledge_in_stream_order = false;
  // Stored in the trim mark, so that garbage collection can find the heartbeat of the writer.
  std::string writer_region;
  std::string writer_node_id;
  // Membership::GetLastHeartbeatGapTime() of the writer's node (C6). Must not suspend.
  std::function<TimePoint()> get_last_heartbeat_gap_time = TimePoint::min;
};

// Decides which proofs of freshness cover a request (F1, F7).
struct RequestTimes {
  // On the sender's wall clock. Zero if it is unknown.
  WallTime send_time;
  TimePoint arrival_time;
};

// Appends the records of one database in one epoch to a stream. Thread-safe.
//
// It holds the trim mark at its oldest record that no snapshot covers (G1). Destroying it
// releases nothing: only ReleaseRecords() does.
class LogAppender {
 public:
  virtual ~LogAppender() = default;

  // Queues the next record without suspending or calling back. Fails with kFenced, having queued
  // nothing, if the stream has stopped. It likewise refuses a payload above 64 MiB (kLimitExceeded)
  // and a record that does not follow the previous one (kInvalidArgument).
  // Returns the lowest LSN that still waits for a slot, and so is probably confirmed with `record`.
  virtual Result<Lsn> AppendRecord(RecordRef record) = 0;

  // Reports that a confirmed manifest covers the records up to `lsn`.
  virtual void ReleaseRecords(Lsn lsn) = 0;

  // Whether its oldest unreleased record is about max_retained_slots behind the stream's end.
  // The database should then flush. Other databases' writes make it true, so poll it when idle too.
  virtual bool IsHoldingBackTrim() = 0;
};

// Writes one log stream with pipelined group commit (A1 to A6), keeps its lease (F1), raises its
// trim mark and deletes the slots below the mark (G1, G2). Thread-safe.
class StreamWriter {
 public:
  // Reports that every record of the appender up to `lsn` is confirmed (A3). Calls for one appender
  // are serial, with increasing LSNs, and hold no lock of the writer. It must not suspend.
  // Records in flight are still reported after their appender is destroyed.
  using ConfirmationHandler = std::function<void(Lsn lsn)>;

  virtual ~StreamWriter() = default;

  virtual StreamId GetId() const = 0;
  // The `start_slot` of a claim (C1).
  virtual SlotNumber GetNextUnattemptedSlot() = 0;

  // With `hedges_first_record`, that record does not wait for the batch interval, and is sent in
  // three slots at once (A6), unless many slots are in flight.
  virtual std::shared_ptr<LogAppender> CreateAppender(ConfirmationHandler on_confirmed,
                                                      bool hedges_first_record = false) = 0;

  // Backpressure for AppendRecord(): waits while `appender`, which is null or one of this writer,
  // has as many unconfirmed bytes as are left of max_unconfirmed_bytes, or while a record of
  // `payload_bytes` would queue behind seconds of large uploads. Fails with kOverloaded at
  // `deadline`, or with kFenced. It also waits while the store has answered or confirmed nothing
  // for several seconds, and then fails with kUnavailable.
  virtual Status WaitForCapacity(TimePoint deadline, const LogAppender* appender = nullptr,
                                 size_t payload_bytes = 0) = 0;

  // Whether the lease holds now, and had not ended by `send_time` (F7). Lock-free. The writer
  // renews it in the background.
  virtual bool HasLease(WallTime send_time = {}) = 0;
  // When the latest store request that found the stream open was first sent. No successor committed
  // before that time. The minimum once the stream has stopped. Lock-free.
  virtual TimePoint GetProofTime() = 0;
  // F1: whether no successor committed before `request` was sent. Lock-free.
  bool HasProof(const RequestTimes& request) {
    return HasLease(request.send_time) || GetProofTime() >= request.arrival_time;
  }
  // F7: no successor commits before this time, even if this node's clocks have missed a pause.
  virtual WallTime GetLeaseExpiry() = 0;
  // Waits for HasProof(). Fails with kUnavailable at `deadline`, or with kFenced.
  virtual Status WaitForProof(TimePoint deadline,
                              const RequestTimes& request = {.arrival_time = GetTime()}) = 0;

  // True once the writer has read a seal (A5) or was closed. It then holds no lease. Lock-free.
  virtual bool IsStopped() = 0;
  virtual void WaitUntilStopped() = 0;

  // G6: after it succeeds, the writer never again stores a record that had a slot before the call.
  // Fails with kUnavailable at `deadline`.
  virtual Status FinishRecordCopies(TimePoint deadline) = 0;

  // For a graceful shutdown: trims the released slots and stops. Unconfirmed records then have an
  // unknown outcome.
  virtual void CloseStream(TimePoint deadline) = 0;
};

// Returns 75% to 100% of `threshold`, so that databases that woke together do not flush together.
uint64_t JitterFlushThreshold(uint64_t threshold);

// Creates a stream and its trim mark. `stream_id` must be new. `store` must outlive the writer's
// fibers, which run until the stream stops. The first lease arrives one GET later.
Result<std::shared_ptr<StreamWriter>> CreateStream(ObjectStore& store, const StreamOptions& options,
                                                   TimePoint deadline,
                                                   StreamId stream_id = GenerateUniqueId());

}  // namespace wakedb
