#pragma once

// A pin keeps whole layers, with the superseded pages and the log records that its fork cannot
// read. So a purge makes each fork copy the pages that it can read, and then release its pin (P6).

#include "database/collection/collection_context.h"
#include "database/routing/owner_control.h"

namespace wakedb {

struct SeparationProgress {
  // The forks that pinned a layer of the source at the start, with their own forks.
  uint64_t fork_count = 0;
  // One fork's failure does not stop the others.
  Status status;
};

// Advances each fork of the purged `source_id` by one step. A live fork releases its pin once its
// restore history no longer needs the layers, and a deleted one when it is purged or collected.
SeparationProgress SeparateForks(const CollectionContext& context, OwnerControl& control,
                                 StorageId source_id);

}  // namespace wakedb
