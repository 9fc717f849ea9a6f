#include "database/listing/status_reader.h"

#include <map>

#include "database/common/catalog_entry.h"
#include "database/common/frozen_manifest.h"
#include "database/common/monthly_usage.h"
#include "store/store_monitor.h"

namespace wakedb {
namespace {

constexpr Duration kRequestTimeout = 30s;
// For one listing on one node. With GETs of 30 ms, it costs that node about half a core.
constexpr size_t kReadConcurrency = 128;

StoreContext MakeRequestContext() {
  return {.deadline = GetTime() + kRequestTimeout, .fails_if_unreachable = true};
}

Result<NameStatus> ReadStatus(const NodeContext& node, Catalog& catalog, const std::string& name) {
  const auto stored = catalog.FindManifest(name, MakeRequestContext());
  if (stored.HasError(ErrorCode::kNotFound)) {
    // A deleted database must be in the listings of the restorable ones, and of its months.
    RETURN_IF_ERROR(catalog.FinishPendingChange(name, MakeRequestContext()));
    RETURN_IF_ERROR(ArchiveFinalUsage(node.stores, name, MakeRequestContext()));
    return NameStatus();
  }
  // One damaged manifest must not hide the other databases. Inspecting it names the damage.
  if (stored.HasError(ErrorCode::kCorrupt)) return NameStatus(DatabaseStatus{.name = name});
  RETURN_IF_ERROR(stored);
  return NameStatus(DescribeManifest(node, name, stored->manifest));
}

Result<std::vector<NameStatus>> ReadStatusesOnNode(const NodeContext& node, Catalog& catalog,
                                                   const NodeRef& peer,
                                                   const StatusRequest& request) {
  if (!peer) return ReadStatuses(node, catalog, request);
  auto statuses = SendScanRequest<std::vector<NameStatus>>(node, *peer, request);
  const bool is_final =
      statuses ? statuses->size() == request.names.size() : IsBucketUnreachable(statuses.error());
  return is_final ? std::move(statuses) : ReadStatuses(node, catalog, request);
}

}  // namespace

DatabaseStatus DescribeManifest(const NodeContext& node, const std::string& name,
                                const Manifest& manifest) {
  const StoredSnapshot& snapshot = manifest.snapshot;
  DatabaseStatus status{.name = name,
                        .primary_region = manifest.primary_region,
                        .data_region = NeedsRelocation(node.stores, manifest)
                                           ? manifest.home_region
                                           : manifest.primary_region,
                        .epoch = manifest.epoch,
                        .token = {manifest.database_id, snapshot.commit.lsn},
                        .page_size = snapshot.page_size,
                        .size_bytes = snapshot.GetSizeBytes(),
                        .max_size_bytes = manifest.max_size_bytes,
                        .layer_count = snapshot.layers.size(),
                        .cache_policy = manifest.cache_policy,
                        .transaction_mode = manifest.transaction_mode,
                        .policy = manifest.policy,
                        .revocation_time = manifest.revocation_time};
  status.usage = manifest.usage;
  status.usage_months = manifest.usage_months;
  status.has_current_token = !manifest.owner;
  if (manifest.owner) status.owner_node_id = manifest.owner->node_id;
  for (const LayerInfo& layer : snapshot.layers) status.layer_bytes += layer.size_bytes;
  return status;
}

Result<std::vector<NameStatus>> ReadStatuses(const NodeContext& node, Catalog& catalog,
                                             const StatusRequest& request) {
  const RegionalStores& stores = node.stores;
  std::vector<NameStatus> statuses(request.names.size());
  const auto read_status = [&](size_t index) -> Status {
    const std::string& name = request.names[index];
    Result<NameStatus> status = ReadStatus(node, catalog, name);
    if (!status && !request.listed_region.empty() && IsBucketUnreachable(status.error())) {
      ASSIGN_OR_RETURN(const CatalogEntry entry,
                       ReadCatalogEntry(stores, name, MakeRequestContext()));
      if (entry.home != nullptr && entry.home != &stores.GetStore(request.listed_region) &&
          IsUnreachable(*entry.home)) {
        status = NameStatus(UnreachableRegion{stores.FindRegion(*entry.home)});
      }
    }
    ASSIGN_OR_RETURN(statuses[index], std::move(status));
    return {};
  };
  RETURN_IF_ERROR(RunConcurrently(statuses.size(), kReadConcurrency, read_status));
  return statuses;
}

Result<std::vector<NameStatus>> ReadStatusesInRegions(const NodeContext& node, Catalog& catalog,
                                                      const StatusRequest& request,
                                                      std::span<const std::string> regions) {
  struct Share {
    // Null for this node.
    NodeRef peer;
    std::vector<size_t> indexes;
  };
  std::map<std::string, Share> shares_by_node;
  for (size_t index = 0; index < request.names.size(); ++index) {
    NodeRef peer = node.membership.GetPlacement(regions[index], request.names[index]);
    if (peer && peer->id == node.GetLocalNode().id) peer = nullptr;
    Share& share = shares_by_node[peer ? peer->id : ""];
    share.peer = std::move(peer);
    share.indexes.push_back(index);
  }
  std::vector<NameStatus> statuses(request.names.size());
  Status outcome;
  TaskGroup calls;
  for (const auto& entry : shares_by_node) {
    calls.SpawnTask([&, &share = entry.second] {
      StatusRequest part{.listed_region = request.listed_region};
      for (const size_t index : share.indexes) part.names.push_back(request.names[index]);
      auto reply = ReadStatusesOnNode(node, catalog, share.peer, part);
      if (!reply) outcome = std::unexpected(reply.error());
      for (size_t offset = 0; reply && offset < share.indexes.size(); ++offset)
        statuses[share.indexes[offset]] = std::move((*reply)[offset]);
    });
  }
  calls.JoinAll();
  RETURN_IF_ERROR(outcome);
  return statuses;
}

}  // namespace wakedb
