#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/serialization.h"
#include "log/record.h"
#include "storage/database_header.h"
#include "storage/recent_requests.h"

namespace wakedb {

// Orders the layers of one database by when they were written.
using LayerPosition = std::pair<Epoch, Lsn>;

// Names a layer object. Names are never reused (G4).
struct LayerId {
  // Of the database that wrote or copied it. A fork also lists layers of its ancestors.
  StorageId database_id;
  // The epoch whose manifest first lists it.
  Epoch epoch = 0;
  uint64_t nonce = 0;
  // Equals LayerInfo::lsn. Garbage collection sees only the name.
  Lsn lsn = 0;
  // For a relocated layer, the fingerprint that its checksums use. It is not part of the name.
  uint64_t original_fingerprint = 0;

  WAKEDB_FIELDS(database_id, epoch, nonce, lsn)
  WAKEDB_FIELDS_V2(original_fingerprint)

  LayerPosition GetPosition() const { return {epoch, lsn}; }

  auto operator<=>(const LayerId& other) const { return TieFields() <=> other.TieFields(); }
  bool operator==(const LayerId& other) const { return TieFields() == other.TieFields(); }
};

// Describes an immutable sorted set of page images.
struct LayerInfo {
  LayerId id;
  // Its pages are the images as of this LSN.
  Lsn lsn = 0;
  PageNumber first_page = 0;
  PageNumber last_page = 0;
  uint64_t size_bytes = 0;
  uint32_t page_count = 0;
  // The index is the last bytes of the object.
  uint32_t index_size_bytes = 0;
  // A copy of the index, or empty. It saves a round trip.
  std::string inline_index;

  uint64_t GetPageSpan() const { return uint64_t{last_page} - first_page + 1; }
  // Whether it holds every page from first_page to last_page.
  bool IsDense() const { return page_count == GetPageSpan(); }

  bool operator==(const LayerInfo&) const = default;
  WAKEDB_FIELDS(id, lsn, first_page, last_page, size_bytes, page_count, index_size_bytes,
                inline_index)
};

// Locates the history entry of one flush or bulk commit (storage/restore_history.h).
struct HistoryLink {
  // Counts the database's entries, from 1.
  uint64_t sequence = 0;
  // The version of the snapshot that the entry starts from, and the commit that it ends with.
  uint64_t base_version = 0;
  Lsn end_lsn = 0;
  WallTime end_time;
  LayerId object_id;
  uint64_t offset = 0;
  uint64_t base_size_bytes = 0;
  uint64_t records_size_bytes = 0;
  // Further records are in `part_count` objects. Their names are `object_id` with consecutive
  // nonces.
  uint32_t part_count = 0;
  uint64_t first_part_nonce = 0;

  bool operator==(const HistoryLink&) const = default;
  WAKEDB_FIELDS(sequence, base_version, end_lsn, end_time, object_id, offset, base_size_bytes,
                records_size_bytes)
  WAKEDB_FIELDS_V2(part_count, first_part_nonce)
};

// Relates a snapshot to the earlier and later snapshots of its database.
struct SnapshotLineage {
  // Each flush, bulk commit and compaction adds 1.
  uint64_t version = 0;
  // No later snapshot adds a layer or a history entry below this position (G4).
  LayerPosition floor;
  // The latest version that dropped a layer, and when it did.
  uint64_t drop_version = 0;
  WallTime drop_time;
  // Skip pointers, oldest first. The last one is the entry that produced this commit.
  std::vector<HistoryLink> history;
  // Zero until the first relocation.
  StorageId storage_id;

  void RecordDrop(WallTime time) {
    drop_version = version;
    drop_time = time;
  }

  bool operator==(const SnapshotLineage&) const = default;
  WAKEDB_FIELDS(version, floor, drop_version, drop_time, history)
  WAKEDB_FIELDS_V2(storage_id)
};

// A whole database at one commit, made of layers alone.
struct StoredSnapshot {
  uint32_t page_size = 4096;
  CommitInfo commit;
  // Oldest first: the last layer that holds a page has its image.
  std::vector<LayerInfo> layers;
  SnapshotLineage lineage;
  RecentRequests recent_requests;

  uint64_t GetSizeBytes() const { return uint64_t{commit.page_count} * page_size; }
  StorageId GetStorageId(DatabaseId database_id) const {
    return lineage.storage_id == StorageId() ? GetInitialStorageId(database_id)
                                             : lineage.storage_id;
  }

  bool operator==(const StoredSnapshot&) const = default;
  WAKEDB_FIELDS(page_size, commit, layers, lineage)
  WAKEDB_FIELDS_V5(recent_requests)
};

// Page buffers and divisions depend on the page size, wherever a snapshot comes from.
template <>
inline void Codec<StoredSnapshot>::Read(ByteReader& reader, StoredSnapshot& value) {
  std::apply([&](auto&... fields) { internal::ReadV1Fields(reader, fields...); },
             value.TieFields());
  if (!IsValidPageSize(value.page_size)) {
    reader.MarkFailed();
  }
}

}  // namespace wakedb
