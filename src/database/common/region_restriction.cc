#include "database/common/region_restriction.h"

#include "database/common/id_markers.h"
#include "storage/cache/disk_cache.h"
#include "storage/database_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr IdMarkers kMarkers = {.format = {"WKRS", 1}, .prefix = "restricted/"};

std::string MakePredecessorPath(DatabaseId successor_id) {
  return "predecessors/" + successor_id.ToString();
}

}  // namespace

Status MarkRestrictedDatabase(const RegionalStores& stores, DatabaseId database_id,
                              const StoreContext& context) {
  return kMarkers.WriteMarker(*stores.default_store, database_id, context);
}

Status VisitRestrictedDatabases(const RegionalStores& stores,
                                const std::function<void(DatabaseId)>& visit_id,
                                const StoreContext& context) {
  return kMarkers.VisitIds(*stores.default_store, visit_id, context);
}

Status WritePredecessor(const RegionalStores& stores, DatabaseId successor_id,
                        const Predecessor& predecessor, const StoreContext& context) {
  return PutImmutableObject(*stores.default_store, MakePredecessorPath(successor_id),
                            EncodeObject(predecessor), context);
}

Result<Predecessor> ReadPredecessor(const RegionalStores& stores, DatabaseId successor_id,
                                    const StoreContext& context) {
  const std::string key = MakePartitionedKey(MakePredecessorPath(successor_id));
  ASSIGN_OR_RETURN(const auto object, stores.default_store->GetObject(key, std::nullopt, context));
  return DecodeObject<Predecessor>(object.bytes, key);
}

Status EraseLocalCopies(const NodeContext& node, DatabaseId database_id, TimePoint deadline) {
  node.storage.DropCachedData(database_id);
  DiskCache* const disk = node.storage.GetDiskCache();
  return disk != nullptr ? disk->EraseDatabase(database_id, deadline) : Status();
}

}  // namespace wakedb
