#pragma once

// Decides what the wake packs hold and when a rewrite pays. See journal/wake-pack.md.
// In both functions, `snapshot` is the base of its generation.

#include "storage/history_snapshot.h"
#include "storage/pack/wake_packs.h"

namespace wakedb {

// Packs the pages that queries used in this awake period, then those of earlier periods. It reads
// pages only from memory, and keeps the stored pack if the node has no idle time to encode them.
Status UpdateWorkingSetPack(const HistorySnapshot& snapshot, WakePacks& packs,
                            TransferLimits& limits, ReadContext& context);

// Packs the layer indexes, the schema, and the parts of the B-trees that PlanTreePack() selects.
Status UpdateTreePack(const HistorySnapshot& snapshot, WakePacks& packs, TransferLimits& limits,
                      ReadContext& context);

}  // namespace wakedb
