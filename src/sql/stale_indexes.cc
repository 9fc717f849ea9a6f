#include "sql/stale_indexes.h"

#include "sql/savepoint.h"
#include "sql/tokenizer.h"

namespace wakedb {
namespace {

SqlStatus RebuildIndex(Instance& instance, const std::string& name) {
  const std::string sql = "REINDEX main." + QuoteIdentifier(name);
  // An index that needs a missing function or collation must not stop writes to other tables.
  if (const auto compiled = CompileStatement(instance, sql);
      !compiled && compiled.error().code.starts_with("SQLITE_ERROR"))
    return {};
  const auto rebuilt = QueryText(instance, sql);
  if (rebuilt) return {};
  return MakeSqlError(rebuilt.error().code,
                      "cannot rebuild index {}, which another SQLite build computed: {}; drop the "
                      "index to enable writes",
                      name, rebuilt.error().message);
}

}  // namespace

SqlResult<bool> RebuildStaleIndexes(SqlConnectionState& connection) {
  Instance& instance = connection.host.GetInstance();
  if (connection.guest.is_schema_loaded == 0 &&
      instance.CallGuest(kGuestRefreshSchema) != SQLITE_OK)
    return GetLastSqlError(instance);
  if (instance.CallGuest(kGuestGetStaleIndexName, 0) == 0) return false;
  ASSIGN_OR_RETURN(const auto query_only, QueryText(instance, "PRAGMA query_only"));
  if (query_only == "1") return false;
  ASSIGN_OR_RETURN(const auto defer_foreign_keys, QueryText(instance, "PRAGMA defer_foreign_keys"));
  RETURN_IF_ERROR(RunInSavepoint(connection, [&]() -> SqlStatus {
    for (uint32_t index = 0;
         const uint32_t name_address = instance.CallGuest(kGuestGetStaleIndexName, index);
         ++index) {
      RETURN_IF_ERROR(
          RebuildIndex(instance, std::string(instance.ViewText(name_address).value_or(""))));
    }
    const auto code = static_cast<int>(instance.CallGuest(kGuestStoreFunctionRevision));
    if (code == SQLITE_OK) return {};
    return MakeSqlError(GetResultCodeName(code), "cannot record that the indexes were rebuilt");
  }));
  // The commit of the rebuild has reset defer_foreign_keys.
  if (defer_foreign_keys == "1" && !connection.IsInTransaction()) {
    RETURN_IF_ERROR(connection.authorizer.RunTrusted(
        [&] { return AssignPragma(instance, *FindPragmaRule("defer_foreign_keys"), "1"); }));
  }
  return true;
}

}  // namespace wakedb
