#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/serialization.h"
#include "log/record.h"

namespace wakedb {

// Names a layer object. Names are never reused (G4).
struct LayerId {
  // The database that wrote it. A fork also lists layers of its ancestors.
  DatabaseId database_id;
  // The epoch whose manifest first lists it.
  Epoch epoch = 0;
  uint64_t nonce = 0;

  auto operator<=>(const LayerId&) const = default;
  WAKEDB_FIELDS(database_id, epoch, nonce)
};

// Describes an immutable sorted set of page images.
struct LayerInfo {
  LayerId id;
  // Its pages are the images as of this LSN.
  Lsn lsn = 0;
  PageNumber first_page = 0;
  PageNumber last_page = 0;
  uint64_t size_bytes = 0;

  bool operator==(const LayerInfo&) const = default;
  WAKEDB_FIELDS(id, lsn, first_page, last_page, size_bytes)
};

// A whole database at one commit, made of layers alone.
struct StoredSnapshot {
  uint32_t page_size = 4096;
  CommitInfo commit;
  // Oldest first: the last layer that holds a page has its image.
  std::vector<LayerInfo> layers;

  uint64_t GetSizeBytes() const { return uint64_t{commit.page_count} * page_size; }

  bool operator==(const StoredSnapshot&) const = default;
  WAKEDB_FIELDS(page_size, commit, layers)
};

}  // namespace wakedb
