#pragma once

#include <functional>

#include "storage/snapshot.h"

namespace wakedb {

// Gives the unchanged `write_set` the content of `target`, an earlier commit of the same database,
// except for a new schema cookie. Both come from a PageStore. It reads only the pages of layers and
// records that the two commits do not share, and writes only those that differ. An error from
// `check_progress`, which runs between batches, stops it.
Status RestorePages(const Snapshot& target, WriteSet& write_set, ReadContext& context,
                    const std::function<Status()>& check_progress);

}  // namespace wakedb
