#pragma once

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
  bool ReadsNewRowids(LocalDatabase& database, const std::string& sql) const;

  // The lower-case names of the tables that an INSERT has written without naming the rowid.
  absl::flat_hash_set<std::string> tables_;
};

}  // namespace wakedb
