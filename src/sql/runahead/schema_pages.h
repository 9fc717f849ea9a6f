#pragma once

// Reads the database header and the schema's B-tree from cached pages, without SQLite.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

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

// A WITHOUT ROWID table is stored as an index.
enum class TreeKind : uint8_t { kTable, kIndex, kFullTextData };
using RootPages = absl::flat_hash_map<PageNumber, TreeKind>;

struct SchemaTable {
  // 0 for a view or virtual table.
  PageNumber root = 0;
  // The folded names in its foreign keys.
  std::vector<std::string> parent_tables;
  // Whether it has a trigger, or a definition that continues in an overflow page.
  bool has_unknown_dependencies = false;
};

struct SchemaPages {
  // Uncached pages of the schema table that its cached pages refer to.
  std::vector<PageNumber> missing_pages;
  RootPages root_pages;
  // By folded name.
  absl::flat_hash_map<std::string, SchemaTable> tables;
  absl::flat_hash_set<PageNumber> leaf_pages;
};

// Converts ASCII letters to lower case, as SQLite does to compare names.
std::string FoldIdentifier(std::string_view name);
// Returns the folded `tbl_name` column of a row of sqlite_schema.
std::string ReadTableName(std::string_view schema_record);

// Stops after `max_count` missing pages.
SchemaPages InspectSchemaPages(const Snapshot& snapshot, const DatabaseHeader& header,
                               size_t max_count);

}  // namespace wakedb
