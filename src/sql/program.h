#pragma once

// The unit of execution and of forwarding between nodes. One Hrana pipeline, batch or cursor
// becomes one program.

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "base/serialization.h"

namespace wakedb {

struct Blob {
  std::string bytes;

  bool operator==(const Blob&) const = default;
  WAKEDB_FIELDS(bytes)
};

// NULL, INTEGER, REAL, TEXT or BLOB.
using Value = std::variant<std::monostate, int64_t, double, std::string, Blob>;

// One term of a condition in postfix order.
struct ConditionTerm {
  enum class Kind : uint8_t {
    kStepSucceeded,  // `operand` is a step index in the program. False for a step that did not run.
    kStepFailed,     // Likewise.
    kIsAutocommit,
    kNot,
    kAnd,  // `operand` is the number of values that it combines.
    kOr,   // Likewise.
    kMaxValue = kOr,
  };

  Kind kind = Kind::kStepSucceeded;
  uint32_t operand = 0;

  WAKEDB_FIELDS(kind, operand)
};

struct Step {
  enum class Kind : uint8_t {
    kExecute,        // `sql` is one statement.
    kSequence,       // `sql` is any number of statements, whose rows are discarded.
    kDescribe,       // `sql` is prepared but not run.
    kGetAutocommit,  // `sql` is unused.
    kMaxValue = kGetAutocommit,
  };

  Kind kind = Kind::kExecute;
  std::string sql;
  std::vector<Value> positional_arguments;
  std::vector<std::pair<std::string, Value>> named_arguments;
  bool returns_rows = true;
  // The step is skipped if this is not empty and evaluates to false.
  std::vector<ConditionTerm> condition;

  WAKEDB_FIELDS(kind, sql, positional_arguments, named_arguments, returns_rows, condition)
};

struct Program {
  std::vector<Step> steps;

  WAKEDB_FIELDS(steps)
};

// Whether the SQL text shows that `program`, started outside a transaction, writes nothing and
// leaves no transaction or connection state behind. Such a program can run on a replica and can be
// retried. False if unknown. This decides routing only: the TransactionHost enforces access, and
// the session repeats a read whose transaction has stayed open.
bool IsStatelessRead(const Program& program);

// Whether every statement of `program`, started in autocommit mode, is a write or part of a
// transaction that writes. It is only a scheduling hint: conditions and failures are ignored.
bool HoldsWriteLockThroughout(const Program& program);

// Whether `program`, started in autocommit mode, commits a write. It is such a hint too.
bool CommitsWrite(const Program& program);

}  // namespace wakedb
