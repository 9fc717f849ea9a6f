#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "cli/client/local_database.h"

namespace wakedb {

// A dump renumbers the rows of a table without INTEGER PRIMARY KEY unless it names their rowids,
// but it keeps the copies of the old ones in indexes and other tables (journal/dump-rowids.md).
class DumpRowids {
 public:
  void RecordStatement(std::string_view sql);

  // Fails if the schema shows that such copies may exist, unless their values show that they are
  // still right. Replaces the authorizer of `database`.
  Status CheckCopies(LocalDatabase& database) const;

 private:
  // Maps a table's lower-case name to the names of the rowid that each of its INSERTs has listed,
  // as a bit set. An ordinary column can have such a name too.
  absl::flat_hash_map<std::string, absl::flat_hash_set<int>> inserted_aliases_;
  // The lower-case names of the triggers and views that follow an INSERT, as in every dump. A
  // script that defines them first computes its copies from the new rowids.
  absl::flat_hash_set<std::string> late_names_;
};

}  // namespace wakedb
