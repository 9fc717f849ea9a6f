#pragma once

#include "log/stream_objects.h"

namespace wakedb {

// The chunks that hold one database's records after `after_lsn`. It does not need its index.
struct ChunkRun {
  struct Chunk {
    std::shared_ptr<const SlotContent> segment;
    size_t index = 0;
    bool is_in_memory = false;

    uint64_t GetStoredSize() const { return segment->header.chunks[index].size; }
  };

  Lsn GetLastLsn() const;
  // Stops early after about `max_bytes` of records. A chunk that was trimmed since it was indexed
  // is kCorrupt, like a lost one.
  Result<std::vector<RecordRef>> ReadRecords(const StreamObjects& objects,
                                             const StoreContext& context,
                                             size_t max_bytes = SIZE_MAX) const;

  Lsn after_lsn = 0;
  std::vector<Chunk> chunks;
};

}  // namespace wakedb
