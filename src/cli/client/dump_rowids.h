#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "cli/client/local_database.h"

namespace wakedb {

// A dump renumbers the rows of a table without INTEGER PRIMARY KEY unless it names their rowids,
// but it copies a full-text index that has the old ones.
class DumpRowids {
 public:
  void RecordStatement(std::string_view sql);

  // Fails if such an index differs from its content table. Any other index may deliberately differ.
  // Replaces the authorizer of `database`.
  Status CheckFullTextIndexes(LocalDatabase& database) const;

 private:
  bool HasNewRowids(LocalDatabase& database, const std::string& table) const;
  bool ReadsNewRowids(LocalDatabase& database, const std::string& sql) const;

  // Maps a table's lower-case name to the names of the rowid that each of its INSERTs has listed,
  // as a bit set. An ordinary column can have such a name too.
  absl::flat_hash_map<std::string, absl::flat_hash_set<int>> inserted_aliases_;
};

}  // namespace wakedb
