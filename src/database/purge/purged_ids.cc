#include "database/purge/purged_ids.h"

#include "database/common/id_markers.h"
#include "database/jobs/job_store.h"

namespace wakedb {
namespace {

constexpr IdMarkers kMarkers = {.format = {"WKPS", 1}, .prefix = "purged-storage-ids/"};

}  // namespace

Status MarkPurgedStorageId(const RegionalStores& stores, StorageId storage_id,
                           const StoreContext& context) {
  return kMarkers.WriteMarker(*stores.default_store, storage_id, context);
}

Status VisitPurgedIds(const RegionalStores& stores, const std::function<void(UniqueId)>& visit_id,
                      const StoreContext& context) {
  RETURN_IF_ERROR(VisitJobIds(stores, visit_id, context));
  return kMarkers.VisitIds(*stores.default_store, visit_id, context);
}

}  // namespace wakedb
