#pragma once

// Converts between SQLite database files and layers, streaming in bounded memory. A node passes
// its StorageEngine's `node_limits`, which bound the memory of all its transfers together.

#include "storage/storage_engine.h"

namespace wakedb {

// Uploads the file as layers of epoch 0 and returns them as a snapshot at LSN 0. A truncated or
// non-SQLite file is kInvalidArgument, and one above `max_size_bytes` is kLimitExceeded. After a
// failure, the uploaded layers are deleted.
Result<StoredSnapshot> ImportDatabaseFile(ObjectStore& store, DatabaseId database_id,
                                          const ByteSource& source, uint64_t max_size_bytes,
                                          const StorageOptions& options,
                                          TransferLimits* node_limits = nullptr);

// Writes snapshot.GetSizeBytes() bytes, read from the store and from no cache. It verifies the
// blocks that it reads, and the checksum of the whole database before it writes the last bytes.
// With `erases_free_space`, it first reads them once more, and can fail as FreeSpaceMap does.
// Here and in a verification a missing layer is kCorrupt, so the caller must then check whether
// `snapshot` is still retained.
Status ExportDatabaseFile(ObjectStore& store, const StoredSnapshot& snapshot, const ByteSink& sink,
                          TransferLimits* node_limits = nullptr, bool erases_free_space = false);

// Reads and verifies the stored index and every block of each layer.
Status VerifyLayers(ObjectStore& store, const StoredSnapshot& snapshot);

// Also verifies what an export does not read: blocks of superseded pages, and the stored index of a
// layer whose manifest entry has a copy.
Status VerifyDatabaseFile(ObjectStore& store, const StoredSnapshot& snapshot,
                          TransferLimits& node_limits);

// Returns a SQLite file of one page without tables.
std::string MakeEmptyDatabaseFile(uint32_t page_size);

}  // namespace wakedb
