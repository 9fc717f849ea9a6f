#pragma once

#include "runtime/memory_pool.h"
#include "storage/stored_snapshot.h"
#include "store/object_store.h"

namespace wakedb {

struct LayerTransfer {
  LayerId source_id;
  LayerId target_id;
  // The prefix of the object to copy. 0 copies all of it, which costs a LIST.
  uint64_t size_bytes = 0;
  // If set, the checksums of the layer's index and blocks are verified.
  const LayerInfo* layer = nullptr;
  uint32_t page_size = 0;
};

// Copies a layer or history object unless `target` has it, with a buffer from `pool`. A missing,
// truncated or damaged source is kCorrupt.
Status TransferLayer(ObjectStore& source, ObjectStore& target, const LayerTransfer& transfer,
                     MemoryPool& pool);

// Calls `transfer_layer` for each, concurrently. The order is random, so that two nodes that copy
// one database share the work.
Status RunLayerTransfers(std::vector<LayerTransfer> transfers,
                         const std::function<Status(const LayerTransfer&)>& transfer_layer);

}  // namespace wakedb
