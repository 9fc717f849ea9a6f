#pragma once

// Deletes the layers and pins of one database (G4). An object that is found to be garbage stays
// garbage, so any number of collectors may run concurrently and pause at any point.

#include "database/collection/collection_context.h"
#include "storage/database_record.h"

namespace wakedb {

inline constexpr std::string_view kLayerPrefix = "layers/";

// Without `finds_orphans`, it lists the layers only if the manifest shows that some were dropped.
Status CollectLiveDatabase(const CollectionContext& context, const DatabaseState& state,
                           bool finds_orphans);

// Retires the database once no fork needs its layers or those that it inherited.
Status CollectDeletedDatabase(const CollectionContext& context, const DatabaseState& state);

}  // namespace wakedb
