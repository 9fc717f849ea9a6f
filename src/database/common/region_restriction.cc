#include "database/common/region_restriction.h"

#include "storage/cache/disk_cache.h"
#include "storage/database_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr ObjectFormat kMarkerFormat = {"WKRS", 1};
constexpr std::string_view kMarkerPrefix = "restricted/";

}  // namespace

Status MarkRestrictedDatabase(const RegionalStores& stores, DatabaseId database_id,
                              const StoreContext& context) {
  return PutImmutableObject(*stores.default_store,
                            std::string(kMarkerPrefix) + database_id.ToString(),
                            EncodeEnvelope(kMarkerFormat, ""), context);
}

Status VisitRestrictedDatabases(const RegionalStores& stores,
                                const std::function<void(DatabaseId)>& visit_id,
                                const StoreContext& context) {
  const auto visit_marker = [&](const ObjectInfo& object) {
    if (const auto id = UniqueId::ParseHex(object.key.substr(kMarkerPrefix.size()))) visit_id(*id);
    return Status();
  };
  return VisitPartitionedPaths(*stores.default_store, std::string(kMarkerPrefix), kPartitionCount,
                               context, visit_marker);
}

Status EraseLocalCopies(const NodeContext& node, DatabaseId database_id, TimePoint deadline) {
  node.storage.DropCachedData(database_id);
  DiskCache* const disk = node.storage.GetDiskCache();
  return disk != nullptr ? disk->EraseDatabase(database_id, deadline) : Status();
}

}  // namespace wakedb
