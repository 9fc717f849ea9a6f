#pragma once

#include <map>
#include <random>

#include "bench/peak/database_client.h"
#include "bench/peak/peak_plan.h"
#include "bench/peak/peak_result.h"
#include "bench/scenarios/lsn_timeline.h"

namespace wakedb::bench {

// What the awake periods of one worker share.
struct PeakWorker {
  const PeakPlan& plan;
  const NodeRouter& router;
  // The end of the ramp, and of all arrivals.
  TimePoint measurement_start;
  TimePoint end_time;
  PeakResult result;
  uint64_t logged_failure_count = 0;
  uint64_t logged_wrong_answer_count = 0;

  PeakWindow& GetWindow(TimePoint scheduled_time);
};

// The arguments of PeakPlan::BuildWrite().
struct PeriodWrite {
  uint32_t key_index = 0;
  uint32_t write_index = 0;
};

// The clients of one database, from its wake to the end of its burst. Checks each answer's rows,
// and its LSN against the acknowledged writes. It stays on one worker.
class AwakePeriod {
 public:
  AwakePeriod(PeakWorker& worker, const PeriodPlan& period);

  // Returns the acknowledged writes.
  std::vector<PeriodWrite> RunClients(TimePoint wake_time);

 private:
  // Calls `send` at Poisson times. The application's connection pool has room for a mean latency
  // of `pool_latency`; beyond that, operations start late.
  void RunClient(double rate, Duration pool_latency, const std::function<void(TimePoint)>& send);
  // F1: once the database's node fails, writes until one write is acknowledged.
  void MeasureFailover();

  void SendWake(TimePoint scheduled_time);
  void SendRead(size_t region_index, TimePoint scheduled_time);
  Outcome SendWrite(size_t key_index, TimePoint scheduled_time);
  const EncodedPipeline& SelectWarmRead(Lsn required_lsn);
  // Returns a key of the working set that no read has used yet, if one is left.
  std::optional<size_t> TakeNewKey();
  void RecordOutcome(PeakClass peak_class, TimePoint scheduled_time, Outcome outcome);

  PeakWorker& worker_;
  const PeakPlan& plan_;
  const PeriodPlan& period_;
  DatabaseClient client_;
  std::mt19937_64 random_;
  TimePoint burst_start_;
  TimePoint burst_end_;
  // By key index, built on first use. A new key's entry is set once a cold read has loaded it.
  std::vector<std::optional<EncodedPipeline>> reads_;
  size_t next_new_key_index_ = 0;
  std::map<Lsn, EncodedPipeline> read_backs_;
  uint32_t write_count_ = 0;
  std::map<Lsn, PeriodWrite> writes_;
  LsnTimeline acknowledgements_;
  // The token of the wake or of the newest acknowledged write.
  std::optional<CommitToken> session_token_;
};

}  // namespace wakedb::bench
