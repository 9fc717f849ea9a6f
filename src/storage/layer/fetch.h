#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <functional>
#include <list>

#include "storage/layer/layer_index.h"

namespace wakedb {

// kBypass uses cached blocks but adds none. No other reader joins its requests.
enum class CachePolicy : uint8_t { kFill, kBypass };

// A layer of a snapshot.
struct LayerHandle {
  ByteRange GetIndexRange() const {
    return {info->size_bytes - info->index_size_bytes, info->index_size_bytes};
  }

  std::shared_ptr<const LayerInfo> info;
  uint64_t fingerprint = 0;
  uint32_t page_size = 0;
  // Null until it is loaded.
  LayerIndexRef index;
};

// One ranged GET: of a layer's index if `layer.index` is null, and otherwise of consecutive blocks.
// Only its FetchQueue changes it.
struct Fetch {
  struct Outcome {
    // The first error. After a checksum mismatch, the other blocks are still there.
    Status status;
    LayerIndexRef index;
    bool is_from_pack = false;
    absl::InlinedVector<SharedBytes, 1> blocks;
  };
  struct Page {
    PageNumber page_number = 0;
    uint32_t block_number = 0;
  };

  // Needs `is_complete`. Returns null if the block failed.
  SharedBytes GetBlock(uint32_t block_number) const {
    return outcome.blocks.empty() ? nullptr : outcome.blocks[block_number - first_block];
  }

  LayerHandle layer;
  uint32_t first_block = 0;
  uint32_t end_block = 0;
  ByteRange range;
  CachePolicy policy = CachePolicy::kFill;
  StoreContext store_context;
  // The pages to decode on the thread pool before a reader asks for them.
  std::vector<Page> predecoded_pages;
  bool is_part_of_scan = false;
  // Whether its reader, instead of the queue, limits the bytes that wait in the cache.
  bool is_limited_by_reader = false;
  size_t reader_worker_index = 0;
  TimePoint creation_time;

  // Guarded by the mutex of the queue.
  bool is_started = false;
  // Valid until `is_started`.
  std::list<std::shared_ptr<Fetch>>::iterator queue_position;
  absl::InlinedVector<std::function<void()>, 1> completion_handlers;

  // Afterwards `outcome` is immutable.
  std::atomic<bool> is_complete = false;
  Outcome outcome;
};

using FetchRef = std::shared_ptr<Fetch>;

}  // namespace wakedb
