#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "store/object_store.h"

namespace wakedb {

struct MonitoredAttempt {
  StoreOperation operation;
  std::string_view key;
  bool is_answered = false;
  uint64_t size_bytes = 0;
  // Without the wait for a connection.
  Duration latency{};
  // Since the first attempt of its request.
  Duration request_age{};
};

// What the attempts of one node show of its path to one bucket. While the bucket answers at its
// usual speed, recording an attempt writes no shared memory. Thread-safe.
class StoreMonitor {
 public:
  void RecordAttempt(const MonitoredAttempt& attempt);

  // The part of a first attempt's timeout that does not depend on its size. It follows the latency,
  // so that a uniformly slow store does not make every first attempt time out.
  Duration GetBaseTimeout() const;

  // For each successful PUT of priority kCommit that is too small to depend on the bandwidth.
  void RecordSmallWrite(Duration latency);
  // The part of a PUT's latency that does not depend on its size. Heartbeats keep it current.
  std::optional<Duration> GetSmallWriteLatency() const;

  // Returns the kinds of object, such as "log", for which most recent reads or most recent writes
  // were slow or failed, and also such prefixes of one partition, such as "7/log". The cause may be
  // the bucket, the path or this node's load.
  std::vector<std::string> ListImpairedKinds();
  // Only later attempts count.
  void ClearImpairments();
  uint64_t GetFailedProbeAttemptCount() const { return failed_probe_attempt_count_; }

  // Asks whether the bucket answers at all. Any answered attempt ends the doubt and the outage.
  void RecordDoubt() { ChangeReachability(Reachability::kReachable, Reachability::kDoubtful); }
  // Has no effect if the bucket has answered since RecordDoubt().
  void RecordOutage() { ChangeReachability(Reachability::kDoubtful, Reachability::kUnreachable); }
  bool HasAnswered() const { return reachability_ == Reachability::kReachable; }
  bool IsUnreachable() const { return reachability_ == Reachability::kUnreachable; }

 private:
  enum class Reachability : uint8_t { kReachable, kDoubtful, kUnreachable };

  struct Impairment {
    // Bad attempts minus good ones.
    int score = 0;
    TimePoint start_time = kNoDeadline;
    TimePoint update_time;
  };

  void ChangeReachability(Reachability expected, Reachability next) {
    reachability_.compare_exchange_strong(expected, next);
  }
  void RecordLatency(Duration latency);
  void AddToScores(const MonitoredAttempt& attempt, int amount);

  // Of small requests. Concurrent updates may lose a sample.
  std::atomic<Duration> mean_latency_{};
  std::atomic<Duration> small_write_latency_{};
  std::atomic<TimePoint> small_write_time_ = TimePoint::min();
  std::atomic<uint64_t> failed_probe_attempt_count_ = 0;
  std::atomic<Reachability> reachability_ = Reachability::kReachable;
  std::atomic<bool> has_impairments_ = false;
  std::mutex mutex_;
  // By kind or prefix, and whether it is for writes.
  std::map<std::pair<std::string, bool>, Impairment> impairments_;
};

// Whether a request with `fails_if_unreachable` has found an outage that has not ended.
inline bool IsUnreachable(ObjectStore& store) {
  const StoreMonitor* const monitor = store.GetMonitor();
  return monitor != nullptr && monitor->IsUnreachable();
}

// Writes and reads a few objects whose keys have `kind`, and returns the time that this took. It
// fails after `timeout`, or if they needed as many retries. The nodes of `region` share the
// objects.
Result<Duration> ProbeStorePath(ObjectStore& store, std::string_view kind, std::string_view region,
                                Duration timeout);

}  // namespace wakedb
