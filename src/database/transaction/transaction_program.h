#pragma once

// What the SQL text of a program shows about its part in an interactive transaction.
//
// A *plain* statement neither begins nor ends a transaction that BEGIN has opened, and changes
// neither the schema nor the file's format.

#include "base/time.h"
#include "sql/program.h"
#include "storage/transaction_mode.h"

namespace wakedb {

enum class BeginKind : uint8_t { kNone, kDeferredOrImmediate, kExclusive, kConcurrent };

// Returns kNone unless `program` is an unconditional BEGIN that permits writes, followed only by
// plain statements.
BeginKind ClassifyOpeningProgram(const Program& program);
inline bool IsConcurrent(BeginKind kind, TransactionMode mode) {
  return kind == BeginKind::kConcurrent ||
         (kind == BeginKind::kDeferredOrImmediate && mode == TransactionMode::kConcurrent);
}

// Whether `program` only describes statements or reads the autocommit flag.
bool RunsNoStatement(const Program& program);

struct ProgramOutline {
  // False if it has other statements than plain ones followed by COMMIT or ROLLBACK.
  bool is_regular = true;
  bool may_commit = false;
  bool may_roll_back = false;
  // Of its plain statements.
  bool uses_snapshot = false;
  bool writes = false;
  // The lowest positive staleness bound in their comments.
  Duration min_bound = Duration::max();

  bool IsPlain() const { return is_regular && !may_commit && !may_roll_back; }
};

// `skips_begin` is for a program that ClassifyOpeningProgram() accepts.
ProgramOutline OutlineProgram(const Program& program, bool skips_begin);

}  // namespace wakedb
