#pragma once

// Decides what the wake packs hold and when a rewrite pays. See journal/wake-pack.md.
// In both functions, `snapshot` is the base of its generation.

#include "storage/history_snapshot.h"
#include "storage/pack/wake_packs.h"

namespace wakedb {

// Packs the pages that queries used in this awake period, then those of earlier periods. It reads
// pages only from memory.
Status UpdateWorkingSetPack(const HistorySnapshot& snapshot, WakePacks& packs,
                            ReadContext& context);

// Packs the layer indexes, the schema, the rightmost path of each B-tree, and the interior levels
// in ascending order of size. It reads the pages that the previous pack lacks from the layers.
Status UpdateTreePack(const HistorySnapshot& snapshot, WakePacks& packs, TransferLimits& limits,
                      ReadContext& context);

}  // namespace wakedb
