#pragma once

#include "storage/snapshot.h"

namespace wakedb {

// Returns the free pages that SQLite will allocate next: the leaves of the first trunk page, and
// the second trunk page. Returns nothing unless the first is cached. The numbers are not validated.
std::vector<PageNumber> ListNextFreePages(const Snapshot& snapshot);

}  // namespace wakedb
