#pragma once

// Reads the database header and the schema's B-tree from cached pages, without SQLite.

#include <optional>
#include <vector>

#include "storage/snapshot.h"

namespace wakedb {

struct DatabaseHeader {
  // The page size less the reserved bytes.
  size_t usable_size = 0;
  uint32_t schema_cookie = 0;

  bool operator==(const DatabaseHeader&) const = default;
};

// Returns nothing if page 1 is not cached or is invalid.
std::optional<DatabaseHeader> FindDatabaseHeader(const Snapshot& snapshot);

struct SchemaPages {
  // Uncached pages of the schema table that its cached pages refer to.
  std::vector<PageNumber> missing_pages;
  // The root pages of FTS5's data tables.
  std::vector<PageNumber> full_text_roots;
};

// Stops after `max_count` missing pages.
SchemaPages InspectSchemaPages(const Snapshot& snapshot, const DatabaseHeader& header,
                               size_t max_count);

}  // namespace wakedb
