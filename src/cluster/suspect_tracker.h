#pragma once

#include <absl/base/thread_annotations.h>

#include <atomic>

#include "cluster/failure_detector.h"
#include "runtime/sync.h"

namespace wakedb {

// The suspects of one region, as Membership defines them. Thread-safe.
class SuspectTracker {
 public:
  void SetHandler(Membership::SuspectHandler handler);
  // Starts the handler for each new suspect. Returns whether the set of suspects has changed.
  bool RefreshSuspects(FailureDetector& detector, std::string_view region);

  bool HasSuspects() const { return has_suspects_; }
  // Takes no lock while there is no suspect.
  bool IsSuspect(std::string_view node_id) const;
  // Also returns once the node has been a suspect for `max_duration`.
  void WaitWhileSuspect(std::string_view node_id, Duration max_duration, TimePoint deadline);

 private:
  using SuspicionTimes = std::map<std::string, TimePoint, std::less<>>;

  std::atomic<bool> has_suspects_ = false;
  mutable std::mutex mutex_;
  ConditionVariable changed_;
  // When each suspect became one, by node id.
  SuspicionTimes suspicion_times_ ABSL_GUARDED_BY(mutex_);
  Membership::SuspectHandler handler_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
