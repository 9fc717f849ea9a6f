#include "database/jobs/job_reconciler.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "cluster/placement.h"
#include "database/collection/collection_context.h"

namespace wakedb {
namespace {

constexpr size_t kListPageSize = 1000;
constexpr size_t kStepConcurrency = 16;
constexpr Duration kRequestTimeout = 30s;
// Bounds how long a job waits after its node has failed.
constexpr Duration kMaxListInterval = 10s;

StoreContext MakeRequestContext() {
  return {GetTime() + kRequestTimeout, StorePriority::kBackground};
}

void ReportFailure(std::string_view key, const Status& status) {
  static auto& failure_count = RegisterCounter("wakedb_job_step_failures_total",
                                               "Steps of jobs that failed and will be repeated.");
  if (status) return;
  failure_count.Increment();
  spdlog::warn("job_deferred key={:?} error={:?}", key, status.error().message);
}

class JobReconciler {
 public:
  JobReconciler(const NodeContext& node, const JobStep& run_step)
      : node_(node), run_step_(run_step) {}

  Status ReconcileAssignedJobs() {
    static auto& running_count =
        RegisterGauge("wakedb_running_jobs", "Running jobs that are assigned to this node.");
    previous_due_times_ = std::exchange(due_times_, {});
    for (std::string cursor;;) {
      ASSIGN_OR_RETURN(const ObjectListing listing, node_.stores.default_store->ListObjects(
                                                        std::string(kRunningJobPrefix), cursor,
                                                        kListPageSize, MakeRequestContext()));
      RETURN_IF_ERROR(ReconcilePage(SelectAssignedObjects(listing.objects)));
      if (!listing.is_truncated) break;
      cursor = listing.objects.back().key;
    }
    running_count.Set(static_cast<double>(due_times_.size()));
    return {};
  }

 private:
  std::vector<ObjectInfo> SelectAssignedObjects(std::vector<ObjectInfo> objects) const {
    std::vector<std::string> node_ids;
    for (const NodeStatus& peer : node_.membership.ListNodes()) {
      if (peer.IsServing()) node_ids.push_back(peer.node->id);
    }
    std::erase_if(objects, [&](const ObjectInfo& object) {
      return node_ids.empty() || *SelectPlacement(node_ids, object.key) != node_.GetLocalNode().id;
    });
    return objects;
  }

  Status ReconcilePage(const std::vector<ObjectInfo>& objects) {
    if (objects.empty()) return {};
    ASSIGN_OR_RETURN(const WallTime now, ReadRetentionClock(node_, MakeRequestContext()));
    return RunConcurrently(objects.size(), kStepConcurrency, [&](size_t index) {
      const ObjectInfo& object = objects[index];
      if (const auto id = JobId::ParseHex(object.key.substr(kRunningJobPrefix.size())))
        ReportFailure(object.key, ReconcileJob(*id, object.etag, now));
      return Status();
    });
  }

  Status ReconcileJob(JobId id, const std::string& listed_etag, WallTime now) {
    if (const auto known = previous_due_times_.find(listed_etag);
        known != previous_due_times_.end() && now < known->second) {
      due_times_.insert(*known);
      return {};
    }
    ASSIGN_OR_RETURN(StoredJob stored, ReadJob(node_.stores, id, MakeRequestContext()));
    Status status;
    if (stored.job.IsRunning() && stored.job.due_time <= now) status = run_step_(stored, now);
    if (!stored.job.IsRunning()) return ArchiveJob(node_.stores, stored, MakeRequestContext());
    if (!status) {
      const auto record_failure = [&](Job& job) {
        job.last_error = status.error().message;
        job.due_time =
            now + std::chrono::ceil<WallTime::duration>(GetRetryInterval(node_.options.collection));
      };
      // The log has the error too.
      std::ignore = UpdateJob(node_.stores, stored, record_failure, MakeRequestContext());
    }
    due_times_[stored.etag] = stored.job.due_time;
    return status;
  }

  const NodeContext& node_;
  const JobStep& run_step_;
  // By ETag, so that a waiting job costs no GET.
  std::map<std::string, WallTime> due_times_;
  std::map<std::string, WallTime> previous_due_times_;
};

}  // namespace

Duration GetRetryInterval(const CollectionOptions& options) {
  return std::min(options.stream_pass_interval, std::max<Duration>(options.grace_period, 1s));
}

void RunJobReconciler(const NodeContext& node, const JobStep& run_step) {
  for (JobReconciler reconciler(node, run_step);;) {
    SleepFor(std::min(kMaxListInterval, GetRetryInterval(node.options.collection)));
    if (node.GetFormatLevel() >= FormatLevel::kV4)
      ReportFailure(kRunningJobPrefix, reconciler.ReconcileAssignedJobs());
  }
}

}  // namespace wakedb
