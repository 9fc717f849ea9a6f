#pragma once

// Drizzle's tools, which Payload uses too, rebuild a table NAME by copying it into `__new_NAME`,
// dropping it, and renaming the copy. They can send each statement, and the PRAGMA that turns
// foreign keys off, on its own stream (journal/schema-migrations.md).

#include "sql/drop_table_guard.h"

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
SqlStatus DropRebuiltTable(Instance& instance, const std::string& table_name);

}  // namespace wakedb
