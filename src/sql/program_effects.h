#pragma once

// What the SQL text of a program shows about its effects on a session.

#include "sql/program.h"

namespace wakedb {

// Each `may_` field ignores conditions and failures, so only its false value is certain.
struct ProgramEffects {
  // COMMIT, END, RELEASE, or a ROLLBACK without TO.
  bool may_end_transaction = false;
  // The same without RELEASE.
  bool may_commit_or_roll_back = false;
  // A statement that takes the write lock.
  bool may_write = false;
  bool may_assign_pragma = false;
  // State that cannot move to another connection: a temporary object or an auto_vacuum assignment.
  bool may_create_temporary_state = false;
  // No later statement ends an unconditional BEGIN or SAVEPOINT.
  bool leaves_transaction_open = false;
};

// `may_be_in_transaction` describes the session before the program.
ProgramEffects AnalyzeEffects(const Program& program, bool may_be_in_transaction = true);

// `events` are the end of a program's results. False only if they start at step 0 and have no
// error.
bool MayHaveFailedStep(std::string_view events);

// For `error` of a `program` that started in a transaction, which is now lost: replaces
// kOutcomeUnknown by kStreamExpired if the program has no statement that could have committed.
void ResolveUnknownOutcome(const Program& program, Error& error);

// Whether the first statement of `program` is a ROLLBACK that is certain to run.
bool StartsWithRollback(const Program& program);

// Whether `program` is one such ROLLBACK, followed only by kGetAutocommit steps.
bool IsRollbackOnly(const Program& program);

// Like IsRollbackOnly(), for a first step of kind kDescribe.
bool DescribesRollbackOnly(const Program& program);

// Returns the events (sql/results.h) of `program` if each step succeeds without columns.
std::string EncodeEmptyResults(const Program& program, bool is_autocommit);

}  // namespace wakedb
