#include "bench/peak/disk_setup.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "cluster/placement.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kProgressTimeout = 3min;
// Above the interval at which a node repeats an offer that has failed.
constexpr Duration kRepinTimeout = 1min;
constexpr size_t kRepinConcurrency = 64;
constexpr size_t kCopyCount = 2;

}  // namespace

DiskSetup::DiskSetup(const NodeRouter& router, size_t region_index) {
  for (const RoutedNode& node : router.GetNodes()) {
    if (node.region_index == region_index) nodes_.push_back(&node);
  }
  std::ranges::sort(nodes_, {},
                    [](const RoutedNode* node) { return std::pair(node->id.size(), node->id); });
  for (const RoutedNode* node : nodes_) {
    endpoints_.push_back(
        Endpoint::CreateFromUrl(node->endpoint.GetUrl(), node->endpoint.GetBearerToken()).value());
  }
}

std::string DiskSetup::SelectName(const std::string& prefix, size_t second_node_index) const {
  const std::span others = std::span(nodes_).subspan(1);
  for (size_t suffix = 0;; ++suffix) {
    std::string name = fmt::format("{}-{}", prefix, suffix);
    if (others.empty() ||
        (*SelectPlacement(nodes_, name, &RoutedNode::id) == nodes_[0] &&
         *SelectPlacement(others, name, &RoutedNode::id) == nodes_[second_node_index])) {
      return name;
    }
  }
}

Result<Json> DiskSetup::CallAdmin(std::string_view method, const std::string& database,
                                  std::string_view body) const {
  return endpoints_[GenerateRandom() % endpoints_.size()].CallJson(
      method, "/admin/v1/databases/" + database, body);
}

Status DiskSetup::WaitForMetric(
    std::string_view metric, Duration timeout,
    const std::function<bool(std::span<const double>)>& is_reached) const {
  std::vector<double> previous_values;
  for (TimePoint deadline;; SleepFor(kPollInterval)) {
    std::vector<double> values;
    for (uint64_t retry_count = 0; const Endpoint& endpoint : endpoints_) {
      ASSIGN_OR_RETURN(const auto metrics,
                       endpoint.SendRequest({.target = "/metrics"}, retry_count));
      values.push_back(SumMetric(metrics.body, metric));
    }
    if (is_reached(values)) return {};
    if (std::exchange(previous_values, values) != values) deadline = GetTime() + timeout;
    if (GetTime() < deadline) continue;
    return MakeError(ErrorCode::kTimeout,
                     "the disks do not fill, and {} stays at {}: raise cache_bytes", metric,
                     fmt::join(values, ", "));
  }
}

Status DiskSetup::CopySources(std::span<const std::string> sources) const {
  spdlog::info("copying_sources_to_disks count={}", sources.size());
  double layer_bytes = 0;
  for (const std::string& source : sources) {
    ASSIGN_OR_RETURN(const Json status, CallAdmin("PATCH", source, R"({"cache_policy":"always"})"));
    layer_bytes += status.value("layer_bytes", 0.0);
  }
  const auto wait_for_nodes = [&](size_t count) {
    return WaitForMetric(
        "wakedb_disk_cache_used_bytes", kProgressTimeout, [&](std::span<const double> sizes) {
          return std::ranges::min(sizes.first(std::min(count, sizes.size()))) >= layer_bytes;
        });
  };
  RETURN_IF_ERROR(wait_for_nodes(1));
  // A pinned source follows its pinned forks to their second nodes.
  std::vector<std::string> forks;
  for (const std::string& source : sources) {
    for (size_t index = kCopyCount; index < nodes_.size(); ++index) {
      forks.push_back(SelectName(fmt::format("seed-{:x}", GenerateRandom()), index));
      RETURN_IF_ERROR(CreatePinnedFork(forks.back(), source));
    }
  }
  RETURN_IF_ERROR(wait_for_nodes(nodes_.size()));
  for (const std::string& fork : forks) RETURN_IF_ERROR(CallAdmin("DELETE", fork));
  for (const std::string& source : sources)
    RETURN_IF_ERROR(CallAdmin("PATCH", source, R"({"cache_policy":"auto"})"));
  return {};
}

Status DiskSetup::CreatePinnedFork(const std::string& name, const std::string& source) const {
  const Json request = {{"fork_from", {{"database", source}}}, {"cache_policy", "always"}};
  RETURN_IF_ERROR(CallAdmin("PUT", name, request.dump()));
  return {};
}

Status DiskSetup::WaitForForks(size_t source_count, std::span<const std::string> forks) const {
  const size_t file_count =
      source_count * nodes_.size() + forks.size() * std::min(kCopyCount, nodes_.size());
  // A node may drop the notice of a pin, and such a fork then starts without its files.
  const size_t min_file_count = file_count - file_count / 200;
  spdlog::info("waiting_for_disks file_count={}", file_count);
  const auto wait_for_files = [&](Duration timeout) {
    return WaitForMetric("wakedb_disk_cache_databases", timeout,
                         [&](std::span<const double> counts) {
                           return std::reduce(counts.begin(), counts.end()) >= min_file_count;
                         });
  };
  if (const Status filled = wait_for_files(kRepinTimeout); !filled.HasError(ErrorCode::kTimeout))
    return filled;
  spdlog::info("pinning_forks_again count={}", forks.size());
  // Another generator may not have created a fork yet, and the count of files shows any other
  // error.
  std::ignore = RunConcurrently(forks.size(), kRepinConcurrency, [&](size_t index) {
    std::ignore = CallAdmin("PATCH", forks[index], R"({"cache_policy":"always"})");
    return Status();
  });
  return wait_for_files(kProgressTimeout);
}

}  // namespace wakedb::bench
