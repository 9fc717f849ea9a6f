#pragma once

#include "base/time.h"
#include "localstore/data_files.h"

namespace wakedb {

enum class MutationKind : uint8_t {
  kPutObject,
  kDeleteObject,
  kCreateBucket,
  kMaxValue = kCreateBucket
};

struct IndexRecord {
  MutationKind kind = MutationKind::kPutObject;
  std::string path;
  Extent extent;
  WallTime modified_time;

  WAKEDB_FIELDS(kind, path, extent, modified_time)
};

// A file of batches, each a 32-bit size and an envelope of records. Calls block the thread.
class IndexLog {
 public:
  explicit IndexLog(std::filesystem::path path) : path_(std::move(path)) {}

  // Ignores a torn last batch, which was never acknowledged. Earlier damage is kCorrupt.
  Result<std::vector<IndexRecord>> ReadRecords() const;
  // Atomically replaces the file. It must precede AppendRecords().
  Status RewriteRecords(std::span<const IndexRecord> records);
  // The records are durable on success.
  Status AppendRecords(std::span<const IndexRecord> records);

 private:
  const std::filesystem::path path_;
  uint64_t size_ = 0;
};

}  // namespace wakedb
