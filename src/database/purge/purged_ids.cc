#include "database/purge/purged_ids.h"

#include "database/jobs/job_store.h"
#include "storage/database_record.h"
#include "store/partitioned_keys.h"

namespace wakedb {
namespace {

constexpr ObjectFormat kMarkerFormat = {"WKPS", 1};
constexpr std::string_view kMarkerPrefix = "purged-storage-ids/";

}  // namespace

Status MarkPurgedStorageId(const RegionalStores& stores, StorageId storage_id,
                           const StoreContext& context) {
  return PutImmutableObject(*stores.default_store,
                            std::string(kMarkerPrefix) + storage_id.ToString(),
                            EncodeEnvelope(kMarkerFormat, ""), context);
}

Status VisitPurgedIds(const RegionalStores& stores, const std::function<void(UniqueId)>& visit_id,
                      const StoreContext& context) {
  RETURN_IF_ERROR(VisitJobIds(stores, visit_id, context));
  const auto visit_marker = [&](const ObjectInfo& object) {
    if (const auto id = UniqueId::ParseHex(object.key.substr(kMarkerPrefix.size()))) visit_id(*id);
    return Status();
  };
  return VisitPartitionedPaths(*stores.default_store, std::string(kMarkerPrefix), kPartitionCount,
                               context, visit_marker);
}

}  // namespace wakedb
