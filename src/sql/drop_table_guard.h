#pragma once

#include "sql/sqlite_api.h"

namespace wakedb {

// What the authorizer saw while a DROP TABLE statement was compiled.
struct DroppedTable {
  std::string schema;
  std::string name;
  bool fires_triggers = false;
};

// With foreign keys on, DROP TABLE first deletes every row, which runs ON DELETE actions. Fails if
// they would delete or change rows of another table (journal/schema-migrations.md).
SqlStatus CheckDropKeepsOtherTables(Instance& instance, const DroppedTable& table);

}  // namespace wakedb
