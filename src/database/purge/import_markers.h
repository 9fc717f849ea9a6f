#pragma once

// An import stores layers long before its manifest, and only their id names them. Its marker in the
// default bucket lets a purge find them by the name if the import never ends. Format level 4.

#include "database/api/job.h"
#include "store/regional_stores.h"

namespace wakedb {

Status WriteImportMarker(const RegionalStores& stores, const std::string& name,
                         const StorageLocation& location, const StoreContext& context);
Status DeleteImportMarker(const RegionalStores& stores, const std::string& name,
                          const StorageLocation& location, const StoreContext& context);

// A marker proves nothing: its import may be running, or may have succeeded.
Result<std::vector<StorageLocation>> ListImportMarkers(const RegionalStores& stores,
                                                       const std::string& name,
                                                       const StoreContext& context);

}  // namespace wakedb
