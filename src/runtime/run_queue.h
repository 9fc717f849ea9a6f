#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <memory>

#include "base/time.h"
#include "runtime/sparse_tenant_filter.h"
#include "runtime/work_tag.h"
#include "runtime/worker_load.h"

namespace wakedb {

// Decides which of one worker's fibers runs next, and which new requests start or are refused
// (journal/scheduler.md). The real and the simulated runtime both use it. Not thread-safe.
//
// Classes get time by weight, and the tenants of a class get equal time. A class starts a request
// only while few of its tenants have started work waiting. Overload therefore queues up in front of
// admission, where refusing wastes nothing. The requests of sparse tenants start first, in up to
// half of their class's time.
class RunQueue {
  template <int kIndex>
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::tag<std::integral_constant<int, kIndex>>,
                                       boost::intrusive::link_mode<boost::intrusive::normal_link>>;
  template <typename T, int kIndex = 0>
  using List = boost::intrusive::list<T, boost::intrusive::base_hook<Hook<kIndex>>>;
  struct Flow;
  struct WaitList;

 public:
  enum class Admission : uint8_t { kUndecided, kGranted, kRefused };

  // The base class of a fiber.
  class Entry : public Hook<0>, public Hook<1> {
   public:
    WorkTag tag;
    // Set when an entry of PushRequest() is popped.
    Admission admission = Admission::kUndecided;

   private:
    friend class RunQueue;

    Flow* flow_ = nullptr;
    WaitList* wait_list_ = nullptr;
    TimePoint queue_time_;
    TimePoint admission_deadline_;
    TimePoint first_arrival_time_;
  };

  RunQueue() : RunQueue(std::make_shared<SparseTenantFilter>()) {}
  // The workers of a process share `sparse_tenants`.
  explicit RunQueue(std::shared_ptr<SparseTenantFilter> sparse_tenants)
      : sparse_tenants_(std::move(sparse_tenants)) {}

  // Queues started work.
  void PushReady(Entry& entry);
  // Queues a request that has not started. It is refused at `deadline`, or earlier under overload.
  // `first_arrival_time` is as in AdmissionRequest.
  void PushRequest(Entry& entry, TimePoint now, TimePoint deadline,
                   TimePoint first_arrival_time = {});
  // For the running fiber. Grants admission at once if no work is ahead of it. Otherwise it calls
  // PushRequest() and returns true, and the fiber must switch out.
  bool QueueRunningFiber(Entry& entry, TimePoint now, TimePoint deadline);

  // Returns null if nothing can run before GetNextRunTime().
  Entry* PopEntry(TimePoint now);
  // The started entry that is likely to follow the last popped one, or null.
  const Entry* PredictNextEntry() const {
    return running_flow_->ready.entries.empty() ? nullptr : &running_flow_->ready.entries.front();
  }
  // Charges the time slice of the last popped entry to its class and tenant.
  void ChargeTimeSlice(Duration duration);

  // TimePoint::min() if an entry can run now, and kNoDeadline if there is none.
  TimePoint GetNextRunTime(TimePoint now) const;
  // Whether reads of several tenants have recently started at 50 or more per second. Thread-safe.
  bool HasSteadyReads(TimePoint now) const { return now < steady_reads_end_time_.load(); }
  // Whether a recently started wake had to wait long for its admission.
  bool HasWakeBacklog(TimePoint now) const { return now < wake_backlog_end_time_; }

 private:
  // A FIFO queue in a deficit round-robin. It is in its class's rotation while it has entries.
  struct Lane : Hook<0> {
    List<Entry> entries;
    // The time that it has used beyond its turns.
    Duration debt{};
  };

  // One tenant's entries in one class.
  struct Flow {
    Lane ready;
    Lane requests;
    // Whether `requests` is, or was last, among the class's `sparse_lanes`.
    bool is_sparse = false;
    bool is_recently_used = true;
  };

  // Requests that are refused by the same rule.
  struct WaitList {
    // Oldest first. Wakes are ordered by deadline.
    List<Entry, 1> requests;
    // Between these times, requests get the shorter wait.
    TimePoint overload_start_time = TimePoint::min();
    TimePoint overload_end_time = TimePoint::min();
  };

  struct ClassState {
    absl::node_hash_map<TenantId, Flow> flows;
    Flow untagged_flow;
    List<Lane> ready_lanes;
    List<Lane> request_lanes;
    // The request lanes of sparse tenants.
    List<Lane> sparse_lanes;
    // The time that sparse tenants have used beyond that of the others.
    Duration sparse_debt{};
    // The entries of the request lanes. An overload by busy tenants refuses no sparse one.
    WaitList busy_list;
    WaitList sparse_list;
    // Its used time, divided by its weight.
    Duration virtual_time{};
    TimePoint next_admission_time = TimePoint::min();
    // The time that the class has used since its last admission, and the moving mean of that.
    Duration used_time{};
    Duration mean_request_time{};
    bool has_just_admitted = false;
    // Since then it has had more work after each time slice. Otherwise it is kNoDeadline.
    TimePoint backlog_start_time = kNoDeadline;

    List<Lane>& GetRequestLanes(bool is_sparse) { return is_sparse ? sparse_lanes : request_lanes; }
    List<Lane>& SelectRequestLanes() {
      return GetRequestLanes(!sparse_lanes.empty() && (sparse_debt <= 0s || request_lanes.empty()));
    }
    size_t GetRequestCount() const {
      return busy_list.requests.size() + sparse_list.requests.size();
    }
    bool CanAdmit(TimePoint now) const {
      return GetRequestCount() > 0 && now >= next_admission_time;
    }
    bool CanRun(TimePoint now) const { return !ready_lanes.empty() || CanAdmit(now); }
  };

  static Lane& SelectLane(List<Lane>& lanes);

  ClassState& GetState(WorkClass work_class) { return classes_[std::to_underlying(work_class)]; }
  void AssignFlow(Entry& entry);
  void UnlinkRequest(Entry& entry);
  void RefuseRequest(Entry& entry);
  void RecordAdmission(WorkClass work_class, TimePoint now, Duration wait);
  // Selects the class that runs next. Returns false if none can.
  bool StartTurn(TimePoint now);
  void RefuseExpiredRequests(WorkClass work_class, WaitList& list, TimePoint now);
  void EraseUnusedFlows();

  const std::shared_ptr<SparseTenantFilter> sparse_tenants_;
  std::array<ClassState, kWorkClassCount> classes_;
  size_t request_count_ = 0;
  WorkClass running_class_ = WorkClass::kNode;
  Flow* running_flow_ = nullptr;
  // The running class is ahead of its share, so it only continues started work.
  bool is_turn_on_credit_ = false;
  TimePoint turn_end_time_ = TimePoint::min();
  // That of the running class when its turn began. An idle class saves no time for later.
  Duration virtual_time_{};
  // When the present run of entries began, or kNoDeadline while the worker has nothing to run.
  TimePoint busy_start_time_ = kNoDeadline;
  TimePoint wake_backlog_end_time_ = TimePoint::min();
  TimePoint next_sweep_time_ = TimePoint::min();
  // Since the last sweep.
  size_t read_count_ = 0;
  std::atomic<TimePoint> steady_reads_end_time_ = TimePoint::min();
  // It excludes WorkClass::kIdle.
  WorkerLoad load_;
};

}  // namespace wakedb
