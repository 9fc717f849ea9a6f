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
