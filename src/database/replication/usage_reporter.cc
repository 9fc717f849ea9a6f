#include "database/replication/usage_reporter.h"

#include <spdlog/spdlog.h>

#include "database/common/monthly_usage.h"
#include "database/common/usage_meter.h"
#include "runtime/backoff.h"

namespace wakedb {
namespace {

constexpr Duration kFirstRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 30s;
// Bounds the running reports. A database can have several, because its replica can restart.
constexpr size_t kMaxReportsPerReplica = 4;

}  // namespace

struct UsageReporter::Report {
  std::string name;
  Manifest last_manifest;
  UsageAddition addition;
  // The revision that a compare-and-swap with an unknown outcome may have replaced. Its nonce is
  // the id of `addition`.
  std::optional<uint64_t> swapped_revision;
};

void UsageReporter::StartReport(const std::string& name, Manifest last_manifest,
                                const Usage& usage) {
  if (usage.request_count == 0) return;
  last_manifest.snapshot = {};
  last_manifest.inline_tail = {};
  Report report{
      name, std::move(last_manifest), {usage, node_.clock.GetCurrentTime(), GenerateUniqueId()}};
  const auto log_failure = [name, usage](std::string_view message) {
    spdlog::warn("usage_report_failed database={} requests={} error={:?}", name,
                 usage.request_count, message);
  };
  if (running_count_++ >= kMaxReportsPerReplica * node_.options.max_replicas) {
    --running_count_;
    return log_failure("too many reports are running");
  }
  SpawnFiber(
      [this, report = std::move(report), log_failure]() mutable {
        const TimePoint deadline = GetTime() + kUsageCheckpointInterval;
        Status status = AttemptReport(report);
        for (Backoff backoff(kMaxRetryDelay, kFirstRetryDelay);
             !status && !status.HasError(ErrorCode::kOutcomeUnknown) &&
             backoff.WaitBeforeRetry(deadline);)
          status = AttemptReport(report);
        if (!status) log_failure(status.error().message);
        --running_count_;
      },
      {WorkClass::kBackground});
}

Status UsageReporter::AttemptReport(Report& report) {
  const std::string& name = report.name;
  const UsageAddition& addition = report.addition;
  const StoreContext context{GetTime() + node_.options.request_timeout, StorePriority::kBackground};
  Result<VersionedManifest> stored = catalog_.FindManifest(name, context);
  if (!stored && !stored.HasError(ErrorCode::kNotFound))
    return MakeError(ErrorCode::kUnavailable, "{}", stored.error().message);
  const bool is_live = stored && stored->manifest.database_id == report.last_manifest.database_id;
  if (const std::optional<uint64_t> revision = report.swapped_revision) {
    if (is_live && stored->manifest.nonce == addition.id) return {};
    if (!is_live || stored->manifest.revision - *revision > 1)
      return MakeError(ErrorCode::kOutcomeUnknown, "the manifest may include the usage");
    if (stored->manifest.revision != revision) report.swapped_revision.reset();
  }
  if (!is_live) return AddFinalUsage(node_, name, report.last_manifest, addition, context);
  Manifest& manifest = stored->manifest;
  if (manifest.owner) return send_to_owner_(name, manifest, addition.usage, context.deadline);
  SetTotalUsage(node_, manifest.usage + addition.usage, manifest);
  auto swapped = SwapManifest(node_.stores.GetStore(manifest.home_region), name, *stored, context,
                              addition.id);
  if (swapped) return {};
  if (swapped.HasError(ErrorCode::kOutcomeUnknown)) report.swapped_revision = manifest.revision;
  return MakeError(ErrorCode::kUnavailable, "{}", swapped.error().message);
}

}  // namespace wakedb
