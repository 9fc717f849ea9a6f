#include "log/chunk_run.h"

#include "runtime/sync.h"

namespace wakedb {
namespace {

constexpr size_t kMaxBatchChunkCount = 64;
constexpr uint64_t kMaxBatchBytes = 8 * kMiB;

}  // namespace

Lsn ChunkRun::GetLastLsn() const {
  if (chunks.empty()) return after_lsn;
  return chunks.back().segment->header.directory[chunks.back().index].last_lsn;
}

Result<std::vector<RecordRef>> ChunkRun::ReadRecords(const StreamObjects& objects,
                                                     const StoreContext& context,
                                                     size_t max_bytes) const {
  std::vector<RecordRef> records;
  size_t payload_bytes = 0;
  for (std::span remaining = chunks; !remaining.empty() && payload_bytes < max_bytes;) {
    size_t count = 0;
    std::vector<size_t> fetched_indexes;
    for (uint64_t size = 0;
         count < std::min(remaining.size(), kMaxBatchChunkCount) && size < kMaxBatchBytes;
         ++count) {
      size += remaining[count].GetStoredSize();
      if (!remaining[count].is_in_memory) fetched_indexes.push_back(count);
    }
    std::vector<std::vector<RecordRef>> decoded(count);
    RETURN_IF_ERROR(RunConcurrently(fetched_indexes.size(), count, [&](size_t task) -> Status {
      const size_t index = fetched_indexes[task];
      const Chunk& chunk = remaining[index];
      ASSIGN_OR_RETURN(decoded[index], objects.FetchChunk(*chunk.segment, chunk.index, context));
      return {};
    }));
    for (size_t index = 0; index < count; ++index) {
      if (const Chunk& chunk = remaining[index]; chunk.is_in_memory) {
        ASSIGN_OR_RETURN(decoded[index], DecodeChunk(*chunk.segment, chunk.index));
      }
      for (RecordRef& record : decoded[index]) {
        if (record->commit.lsn <= after_lsn + records.size()) continue;
        payload_bytes += record->payload.size();
        records.push_back(std::move(record));
      }
    }
    remaining = remaining.subspan(count);
  }
  return records;
}

}  // namespace wakedb
