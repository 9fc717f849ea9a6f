#pragma once

#include "database/collection/collection_context.h"
#include "database/routing/owner_control.h"
#include "storage/database_record.h"

namespace wakedb {

// Ends the epoch of a live database whose owner has failed: it is taken over and put to sleep.
Status RecoverDatabase(OwnerControl& control, const DatabaseState& state);

// `slots` are listed objects of one stream. Deletes those below the trim mark (G2). If the first
// retained slot is among them and the stream is abandoned, recovers its databases and trims it.
Status CollectStream(const CollectionContext& context, const NodeContext& node, Catalog& catalog,
                     OwnerControl& control, StreamId stream_id, std::span<const ObjectInfo> slots);

}  // namespace wakedb
