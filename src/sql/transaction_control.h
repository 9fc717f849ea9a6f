#pragma once

// The only parser of BEGIN, COMMIT, ROLLBACK, SAVEPOINT and RELEASE. A well-formed statement can
// still fail, for its length, its arguments or a lack of memory. So the result may select a route
// or an attempt, but only the state of SQLite after the statement shows that a transaction has
// ended.

#include <cstdint>
#include <string_view>

#include "sql/tokenizer.h"

namespace wakedb {

struct TransactionControl {
  enum class Kind : uint8_t {
    kNone,
    kBegin,
    kCommit,  // Also END.
    kRollback,
    // These have a `savepoint_name`.
    kSavepoint,
    kRelease,
    kRollbackTo,
  };
  enum class BeginMode : uint8_t { kDeferred, kImmediate, kExclusive, kConcurrent, kReadOnly };

  bool IsWellFormed(Kind expected) const { return kind == expected && is_well_formed; }
  bool IsCommitOrRollback() const {
    return IsWellFormed(Kind::kCommit) || IsWellFormed(Kind::kRollback);
  }

  // What the keywords name, even if the statement has a syntax error.
  Kind kind = Kind::kNone;
  bool is_well_formed = false;
  BeginMode begin_mode = BeginMode::kDeferred;
  // What to compile instead of BEGIN READONLY or CONCURRENT, which SQLite cannot parse. Or null.
  const char* substitute_sql = nullptr;
  Token savepoint_name;
};

// These functions read the first statement of `sql` that is not empty.
TransactionControl ParseTransactionControl(std::string_view sql);

// Whether it is BEGIN or SAVEPOINT. It may not parse.
bool BeginsTransaction(std::string_view sql);

inline bool IsCommitOrRollback(std::string_view sql) {
  return ParseTransactionControl(sql).IsCommitOrRollback();
}

}  // namespace wakedb
