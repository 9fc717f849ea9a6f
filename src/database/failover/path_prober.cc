#include "database/failover/path_prober.h"

#include <algorithm>

#include "runtime/sync.h"
#include "store/conditional_write_check.h"
#include "store/store_monitor.h"

namespace wakedb {
namespace {

constexpr Duration kSwapCheckTimeout = 5s;

bool IsPrefix(std::string_view target) { return target.find('/') == 1; }

std::string_view GetKind(std::string_view target) {
  return target.substr(IsPrefix(target) ? 2 : 0);
}

}  // namespace

std::vector<std::string> PathProber::ListImpairedTargets(bool includes_prefixes) const {
  StoreMonitor* const monitor = store_.GetMonitor();
  if (monitor == nullptr) return {};
  const std::vector<std::string> impaired = monitor->ListImpairedKinds();
  std::vector<std::string> targets;
  for (const std::string& target : impaired) {
    const auto is_its_prefix = [&](const std::string& other) {
      return IsPrefix(other) && GetKind(other) == target;
    };
    if (includes_prefixes ? std::ranges::none_of(impaired, is_its_prefix) : !IsPrefix(target))
      targets.push_back(target);
  }
  return targets;
}

Result<Duration> PathProber::ProbeTarget(std::string_view target, Duration timeout) {
  RETURN_IF_ERROR(ValidateName("object kind", GetKind(target)));
  const TimePoint start_time = GetTime();
  Status prefix_status;
  TaskGroup group;
  if (IsPrefix(target)) {
    RETURN_IF_ERROR(ValidateName("partition", target.substr(0, 1)));
    group.SpawnTask([&] { prefix_status = ProbePrefix(target, start_time + timeout); });
  }
  const Result<Duration> latency = ProbeStorePath(store_, GetKind(target), region_, timeout);
  group.JoinAll();
  RETURN_IF_ERROR(latency);
  RETURN_IF_ERROR(prefix_status);
  return GetTime() - start_time;
}

// Listings would return an object under the prefix, so the key is missing and the PUT must fail.
Status PathProber::ProbePrefix(std::string_view prefix, TimePoint deadline) {
  const std::string random_id = GenerateUniqueId().ToString();
  const std::string key = fmt::format("{}/probes/{}", prefix, random_id);
  const StoreContext context{deadline, StorePriority::kCommit};
  if (const auto object = store_.GetObject(key, std::nullopt, context);
      !object.HasError(ErrorCode::kNotFound)) {
    RETURN_IF_ERROR(object);
  }
  if (!RefusesSwapOfMissingKey()) return {};
  const auto condition = PutCondition::RequireEtag('"' + random_id + '"');
  while (true) {
    const Result<std::string> etag = store_.PutObject(key, ShareBytes("probe"), condition, context);
    if (etag || etag.HasError(ErrorCode::kPreconditionFailed)) return {};
    // One failed attempt hides the refusal of the others.
    if (!etag.HasError(ErrorCode::kOutcomeUnknown) || GetTime() >= deadline)
      return std::unexpected(etag.error());
  }
}

bool PathProber::RefusesSwapOfMissingKey() {
  if (!has_started_swap_check_.exchange(true)) {
    SpawnFiber([this] {
      const Result<bool> refuses_swap =
          wakedb::RefusesSwapOfMissingKey(store_, GetTime() + kSwapCheckTimeout);
      refuses_swap_ = refuses_swap.value_or(false);
      has_started_swap_check_ = refuses_swap.has_value();
    });
  }
  return refuses_swap_;
}

}  // namespace wakedb
