#pragma once

#include "database/jobs/fleet_selection.h"

namespace wakedb {

// Returns the databases that `selector` matches and whose purge has begun but not succeeded, by
// name. They may have no deleted manifest. Call it after the listing of those manifests, because a
// purge stores its job before it deletes one.
Result<std::vector<SelectedDatabase>> SelectPendingPurges(const RegionalStores& stores,
                                                          const DatabaseSelector& selector);

}  // namespace wakedb
