#pragma once

#include <absl/functional/function_ref.h>

#include "base/result.h"
#include "sql/program.h"

namespace wakedb {

enum class SchemaCheckScope : uint8_t {
  // SQLite can load the schema.
  kSyntax,
  // Also reads of tables and indexes.
  kStoredData,
  // Also views, triggers, defaults and CHECK constraints.
  kAllObjects,
};

// Runs a program on one read-only session, and returns its encoded results.
using ProgramExecutor = absl::FunctionRef<Result<std::string>(const Program&)>;

// Fails with kInvalidArgument, naming the object, if a schema needs syntax, a function, a
// collation, a virtual table module or a tokenizer that this SQLite lacks. SQLite loads most such
// schemas without an error (journal/import-schema-check.md). Its cost does not depend on the row
// count.
Status CheckSchemaIsSupported(ProgramExecutor execute, SchemaCheckScope scope);

// Fails with kInvalidArgument if an index whose entries depend on a function or a collation differs
// from what this SQLite computes. It scans each such index and sorts the entries from its table, in
// one program each. The connection needs SqlOptions::compares_indexes.
Status CheckComputedIndexes(ProgramExecutor execute);

}  // namespace wakedb
