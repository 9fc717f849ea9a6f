#pragma once

// Drizzle's tools, which Payload uses too, rebuild a table NAME by copying it into `__new_NAME`,
// dropping it, and renaming the copy. They can send each statement, and the PRAGMA that turns
// foreign keys off, on its own stream (journal/schema-migrations.md).

#include "sql/authorizer.h"
#include "sql/drop_table_guard.h"
#include "sql/pragmas.h"

namespace wakedb {

struct DropConditions {
  bool enforces_foreign_keys = true;
  // The statement runs in autocommit mode, and its session has changed no row. So that session has
  // not made a copy that differs on purpose.
  bool requires_current_copy = false;
};

enum class DropMode : uint8_t {
  kDefault,
  // The copy has every row and parent key of the table, and will take its name.
  kReplaceWithCopy,
};

// Decides how a DROP TABLE runs. Fails if it would lose writes that the copy lacks, or if
// CheckDropKeepsOtherTables() applies and fails.
SqlResult<DropMode> SelectDropMode(Instance& instance, const DroppedTable& table,
                                   DropConditions conditions);

// For kReplaceWithCopy. Drops the table without foreign key actions, and makes its child tables
// reference the copy, so their keys stay enforced until the copy is renamed. The caller must roll
// back after an error.
SqlStatus DropRebuiltTable(Instance& instance, SqlAuthorizer& authorizer,
                           const std::string& table_name);

// DropRebuiltTable() relies on a rename of the copy that moves those references back. If `sql`
// gives the name of a dropped table to a table in any other way, this returns that name.
SqlResult<std::optional<std::string>> FindRecreatedTable(Instance& instance, std::string_view sql,
                                                         const SessionPragmas& pragmas);

// Precedes such a statement, and makes the keys that the drop has moved reference `table_name`
// again. With foreign keys on, it fails if a child row would lose its parent. The caller must
// exempt it from the authorizer, and roll back after an error of either.
SqlStatus RestoreReferences(Instance& instance, const std::string& table_name,
                            const SessionPragmas& pragmas);

}  // namespace wakedb
