#include "sql/savepoint.h"

namespace wakedb {

SqlStatus RunInSavepoint(SqlConnectionState& connection,
                         absl::FunctionRef<SqlStatus()> apply_changes) {
  Instance& instance = connection.host.GetInstance();
  const bool was_in_transaction = connection.IsInTransaction();
  RETURN_IF_ERROR(QueryText(instance, "SAVEPOINT wakedb_statement"));
  SqlStatus status = [&]() -> SqlStatus {
    RETURN_IF_ERROR(apply_changes());
    RETURN_IF_ERROR(QueryText(instance, "RELEASE wakedb_statement"));
    return {};
  }();
  if (status || !connection.IsInTransaction()) return status;
  const auto rolled_back = QueryText(
      instance,
      was_in_transaction ? "ROLLBACK TO wakedb_statement; RELEASE wakedb_statement" : "ROLLBACK");
  if (!rolled_back) {
    connection.governor.RecordFatalError(
        {ErrorCode::kInternal,
         "cannot roll back a failed statement: " + rolled_back.error().message});
  }
  return status;
}

}  // namespace wakedb
