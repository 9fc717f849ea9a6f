#pragma once

#include "database/administration/administration_context.h"

namespace wakedb {

// Administration::ListRegionDatabases().
Result<DatabaseListing> ListDatabases(const AdministrationContext& context,
                                      const std::string& region, const std::string& start_after,
                                      size_t max_count);

}  // namespace wakedb
