#pragma once

// Classifies SQL by its text. The choice between a snapshot and the write lock cannot wait for
// SQLite's parser, which needs a snapshot for the schema. A wrong class can cause an error but
// never an unchecked write: SnapshotFile refuses writes by a statement that is not classed as one.

#include <cstdint>
#include <string_view>

#include "sql/transaction_control.h"

namespace wakedb {

enum class StatementKind : uint8_t {
  // These need no snapshot.
  kEmpty,
  kBeginDeferred,
  kBeginReadOnly,
  kEndTransaction,           // A well-formed COMMIT, END or ROLLBACK.
  kOtherTransactionControl,  // Mostly SAVEPOINT, RELEASE and ROLLBACK TO.
  kSessionPragmaAssignment,

  // These read.
  kQuery,
  kExplain,
  kReadPragma,
  kUnknown,

  // These write.
  kBeginWrite,
  kInsert,
  kUpdateOrDelete,
  kVacuum,
  kOtherWrite,
};

constexpr bool NeedsSnapshot(StatementKind kind) { return kind >= StatementKind::kQuery; }
constexpr bool IsWrite(StatementKind kind) { return kind >= StatementKind::kBeginWrite; }
constexpr bool IsRowChange(StatementKind kind) {
  return kind == StatementKind::kInsert || kind == StatementKind::kUpdateOrDelete;
}
constexpr bool IsBegin(StatementKind kind) {
  return kind == StatementKind::kBeginDeferred || kind == StatementKind::kBeginReadOnly ||
         kind == StatementKind::kBeginWrite;
}

// Classifies the first statement of `sql` that is not empty.
StatementKind ClassifyStatement(std::string_view sql);

// Returns the text after that statement. A CREATE TRIGGER includes its body and its END.
std::string_view SkipStatement(std::string_view sql);

}  // namespace wakedb
