#include "database/jobs/expiration.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "base/decimal.h"
#include "cluster/placement.h"
#include "database/collection/collection_context.h"

namespace wakedb {
namespace {

// A key is "expirations/<microseconds since 1970>.<name>.<id>". It has no partition prefix, so that
// one LIST finds the earliest.
constexpr std::string_view kMarkerPrefix = "expirations/";
constexpr ObjectFormat kMarkerFormat = {"WKEX", 1};
constexpr Duration kPollInterval = 2s;
constexpr Duration kRequestTimeout = 30s;
constexpr size_t kListPageSize = 256;
constexpr size_t kDeletionConcurrency = 64;
constexpr uint64_t kMarkerOffsetCount = 65536;

struct ExpirationMarker {
  std::string key;
  WallTime expiry_time;
  std::string name;
  DatabaseId database_id;
};

StoreContext MakeRequestContext() {
  return {.deadline = GetTime() + kRequestTimeout, .fails_if_unreachable = true};
}

std::optional<ExpirationMarker> ParseMarker(const std::string& key) {
  const std::vector<std::string> fields = absl::StrSplit(key.substr(kMarkerPrefix.size()), '.');
  if (fields.size() != 3) return std::nullopt;
  const auto time_us = ParseDecimal<int64_t>(fields[0]);
  const auto database_id = DatabaseId::ParseHex(fields[2]);
  if (!time_us || !database_id) return std::nullopt;
  return ExpirationMarker{key, WallTime(WallTime::duration(*time_us)), fields[1], *database_id};
}

bool IsAssignedToNode(const NodeContext& node) {
  std::vector<NodeStatus> nodes = node.membership.ListNodes();
  std::erase_if(nodes, [](const NodeStatus& peer) { return !peer.IsServing(); });
  const auto selected = SelectPlacement(
      nodes, kMarkerPrefix, [](const NodeStatus& peer) { return std::string_view(peer.node->id); });
  return selected != nodes.end() && selected->node->id == node.GetLocalNode().id;
}

Status ExpireDatabase(const FleetServices& services, const ExpirationMarker& marker, WallTime now) {
  Status deleted =
      services.bind_administration({.database_id = marker.database_id, .expiry_time = now})
          ->DeleteDatabase(marker.name);
  if (deleted) {
    spdlog::info("database_expired database={} id={}", marker.name, marker.database_id.ToString());
  } else if (IsRetryable(deleted.error().code) || deleted.HasError(ErrorCode::kOutcomeUnknown)) {
    return deleted;
  }
  // Otherwise the database is deleted, protected, damaged, or has another expiry time.
  return services.node.stores.default_store->DeleteObject(marker.key, MakeRequestContext());
}

Status ExpireDueDatabases(const FleetServices& services) {
  const NodeContext& node = services.node;
  for (std::string cursor;;) {
    ASSIGN_OR_RETURN(const ObjectListing listing,
                     node.stores.default_store->ListObjects(
                         std::string(kMarkerPrefix), cursor, kListPageSize,
                         {GetTime() + kRequestTimeout, StorePriority::kBackground}));
    std::vector<ExpirationMarker> due;
    for (const ObjectInfo& object : listing.objects) {
      if (auto marker = ParseMarker(object.key); marker && marker->expiry_time <= GetWallTime())
        due.push_back(*std::move(marker));
    }
    if (due.empty()) return {};
    ASSIGN_OR_RETURN(const WallTime now, ReadRetentionClock(node, MakeRequestContext()));
    std::erase_if(due, [&](const ExpirationMarker& marker) { return marker.expiry_time > now; });
    RETURN_IF_ERROR(RunConcurrently(due.size(), kDeletionConcurrency, [&](size_t index) {
      // One database's failure must not delay the others.
      if (const Status expired = ExpireDatabase(services, due[index], now); !expired)
        spdlog::warn("expiration_deferred database={} error={:?}", due[index].name,
                     expired.error().message);
      return Status();
    }));
    if (!listing.is_truncated) return {};
    cursor = listing.objects.back().key;
  }
}

}  // namespace

Status ScheduleExpiration(const NodeContext& node, const std::string& name,
                          const Manifest& manifest) {
  const DatabasePolicy& policy = manifest.policy;
  if (!policy.expiry_time || policy.has_delete_protection) return {};
  // A node that has read an earlier revision, such as a protected one, may be about to delete a
  // marker with the same expiry time. The offset gives this one another key.
  const WallTime marker_time =
      *policy.expiry_time + WallTime::duration(manifest.revision % kMarkerOffsetCount);
  const std::string key =
      fmt::format("{}{:019}.{}.{}", kMarkerPrefix, marker_time.time_since_epoch().count(), name,
                  manifest.database_id.ToString());
  const auto etag = node.stores.default_store->PutObject(
      key, ShareBytes(EncodeEnvelope(kMarkerFormat, "")), {}, MakeRequestContext());
  if (etag) return {};
  return MakeError(ErrorCode::kOutcomeUnknown,
                   "database {} has its settings, but may expire late unless expires_at is set "
                   "again: {}",
                   name, etag.error().message);
}

void RunExpirations(const FleetServices& services) {
  const NodeContext& node = services.node;
  while (true) {
    SleepFor(kPollInterval);
    if (node.GetFormatLevel() < FormatLevel::kV4 || !IsAssignedToNode(node)) continue;
    if (const Status status = ExpireDueDatabases(services); !status)
      spdlog::warn("expiration_deferred error={:?}", status.error().message);
  }
}

}  // namespace wakedb
