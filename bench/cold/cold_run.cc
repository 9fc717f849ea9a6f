#include "bench/cold/cold_run.h"

#include <spdlog/spdlog.h>

#include "runtime/runtime.h"

namespace wakedb::bench {
namespace {

const char* DescribeStatus(const Status& status) {
  if (status) return "ok";
  if (status.HasError(ErrorCode::kTimeout)) return "timeout";
  return status.HasError(ErrorCode::kCorrupt) ? "wrong" : "failed";
}

// A node can continue a statement after its client's timeout, which would count against the next.
Status WaitUntilClusterIsIdle(Cluster& cluster) {
  constexpr double kMaxIdleBytes = 4096;
  for (const TimePoint deadline = GetTime() + 10min; GetTime() < deadline;) {
    ASSIGN_OR_RETURN(const StoreCounters start_counters, cluster.FetchStoreCounters());
    const double start_cpu_seconds = cluster.ReadNodeCpuSeconds();
    SleepFor(300ms);
    // False if the CPU time is unknown.
    const bool uses_cpu = cluster.ReadNodeCpuSeconds() - start_cpu_seconds > 0.03;
    ASSIGN_OR_RETURN(const StoreCounters counters, cluster.FetchStoreCounters(start_counters));
    if (!uses_cpu && counters.get_bytes + counters.put_bytes <= kMaxIdleBytes) return {};
  }
  return MakeError(ErrorCode::kTimeout, "the cluster is still busy 10 minutes after a timeout");
}

}  // namespace

Result<ColdRun> ColdRunner::MeasureOperation(const std::string& source,
                                             const SqlOperation& operation) {
  if (previous_run_failed_) RETURN_IF_ERROR(WaitUntilClusterIsIdle(cluster_));
  const std::string database = fmt::format("bench-{:016x}", GenerateRandom());
  RETURN_IF_ERROR(cluster_.ForkDatabase(database, source));
  RETURN_IF_ERROR(cluster_.SleepDatabase(database));
  RETURN_IF_ERROR(cluster_.SetStoreProfile(profile_));
  ASSIGN_OR_RETURN(const StoreCounters start_counters, cluster_.FetchStoreCounters());
  const double start_cpu_seconds = cluster_.ReadNodeCpuSeconds();
  ColdRun run{ExecuteRequests(cluster_.GetNode(GenerateRandom()), database, operation.requests,
                              GetTime(), timeout_)};
  const double cpu_seconds = cluster_.ReadNodeCpuSeconds() - start_cpu_seconds;
  ASSIGN_OR_RETURN(run.store, cluster_.FetchStoreCounters(start_counters));
  RETURN_IF_ERROR(cluster_.SetStoreProfile("local"));

  Status& status = run.outcome.status;
  if (status && run.store.get_count == 0)
    status = MakeError(ErrorCode::kInternal, "the store counted no GET, so the fork was not cold");
  if (status) status = VerifyWrites(cluster_, database, operation);
  previous_run_failed_ = !status;
  if (status.HasError(ErrorCode::kCorrupt)) {
    status.error().message.insert(0, fmt::format("database {}: ", database));
  } else {
    RETURN_IF_ERROR(cluster_.DeleteDatabase(database));
  }

  const double time_ms = 1000 * ToSeconds(run.outcome.latency);
  run.bound_ratio = time_ms / operation.ComputeBoundMs();
  run.row = {{"status", DescribeStatus(status)},
             {"time_ms", time_ms},
             {"bound_ms", operation.ComputeBoundMs()},
             {"ratio", run.bound_ratio},
             {"rounds", status ? run.outcome.timing.round_count : NAN},
             {"true_rounds", operation.dependent_round_count},
             {"gets", run.store.get_count},
             {"fetched_mb", run.store.get_bytes / 1e6},
             {"needed_mb", operation.needed_bytes / 1e6},
             {"compressed_mb", operation.compressed_bytes / 1e6},
             {"node_cpu_ms", 1000 * cpu_seconds},
             {"local_ms", 1000 * ToSeconds(operation.local_time)}};
  spdlog::info("measured name={} status={} time_ms={:.0f} ratio={:.2f}", operation.name,
               DescribeStatus(status), time_ms, run.bound_ratio);
  return run;
}

}  // namespace wakedb::bench
