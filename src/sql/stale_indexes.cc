#include "sql/stale_indexes.h"

#include <absl/cleanup/cleanup.h>

#include "sql/savepoint.h"
#include "sql/tokenizer.h"
#include "sql/vector_graphs.h"

namespace wakedb {
namespace {

// No write can commit before the rebuild, so a statement's timeout must not apply to it.
constexpr Duration kRebuildTimeout = 24h;

// The errors that the rows cause, and that every attempt would repeat.
constexpr std::string_view kPersistentErrorCodes[] = {"SQLITE_CONSTRAINT", "SQLITE_CORRUPT",
                                                      "SQLITE_ERROR",      "SQLITE_FULL",
                                                      "SQLITE_NOMEM",      "SQLITE_TOOBIG"};

struct StaleIndex {
  std::string name;
  // As in SharedState.
  uint32_t unique_table_mask;
};

SqlResult<std::vector<StaleIndex>> ListStaleIndexes(SqlConnectionState& connection) {
  Instance& instance = connection.host.GetInstance();
  std::vector<StaleIndex> indexes;
  size_t size_bytes = 0;
  while (const uint32_t address = instance.CallGuest(kGuestGetStaleIndexName, indexes.size())) {
    indexes.push_back(
        {std::string(instance.ViewText(address).value_or("")), connection.guest.unique_table_mask});
    size_bytes += sizeof(StaleIndex) + indexes.back().name.size();
    // The guest is not trusted to end the list.
    if (size_bytes > instance.GetMemoryBytes())
      return MakeSqlError("SQLITE_INTERNAL", "index names exceed the connection's memory");
  }
  return indexes;
}

// The comparison needs neither the memory nor the space that REINDEX does, and writes nothing.
SqlResult<bool> IsValidIndex(SqlConnectionState& connection, const std::string& name) {
  connection.guest.compares_indexes = true;
  const auto result =
      QueryText(connection.host.GetInstance(),
                fmt::format("PRAGMA main.integrity_check({})", QuoteIdentifier(name)));
  connection.guest.compares_indexes = false;
  RETURN_IF_ERROR(result);
  return *result == "ok";
}

// SQLite opens a write transaction only for a statement that writes.
SqlStatus OpenWriteTransaction(SqlConnectionState& connection) {
  Instance& instance = connection.host.GetInstance();
  ASSIGN_OR_RETURN(const auto version, QueryText(instance, "PRAGMA main.user_version"));
  return connection.authorizer.RunTrusted([&] {
    return AssignPragma(instance, *FindPragmaRule("user_version"), version.value_or("0"));
  });
}

// Returns the flags for SharedState::rebuild_failures.
SqlResult<uint32_t> RebuildIndex(SqlConnectionState& connection, TransactionHost& host,
                                 const StaleIndex& index) {
  const std::string& name = index.name;
  Instance& instance = connection.host.GetInstance();
  const std::string sql = "REINDEX main." + QuoteIdentifier(name);
  // No statement can use an index that needs a missing function or collation.
  if (const auto compiled = CompileStatement(instance, sql);
      !compiled && compiled.error().code.starts_with("SQLITE_ERROR"))
    return 0;
  const auto run_statement = [&] {
    return RunInSavepoint(connection, [&]() -> SqlStatus {
      RETURN_IF_ERROR(QueryText(instance, sql));
      return {};
    });
  };
  const SqlResult<bool> is_valid = IsValidIndex(connection, name);
  if (is_valid && *is_valid) return 0;
  SqlStatus status = is_valid ? run_statement() : std::unexpected(is_valid.error());
  if (status) return 0;
  if (status.error().code.starts_with("SQLITE_CONSTRAINT") && connection.IsInTransaction()) {
    // With an entry for each row, the application can delete the duplicates.
    connection.guest.permits_duplicate_keys = true;
    status = run_statement();
    connection.guest.permits_duplicate_keys = false;
    if (status) {
      host.ReportRebuildFailure(name, "SQLITE_CONSTRAINT_UNIQUE");
      return kHasDuplicateKeys;
    }
  }
  const std::string_view code = status.error().code;
  if (!connection.IsInTransaction() || !connection.governor.GetFatalStatus() ||
      std::ranges::none_of(kPersistentErrorCodes,
                           [&](std::string_view prefix) { return code.starts_with(prefix); })) {
    return MakeSqlError(code, "cannot rebuild index {}, which another SQLite build computed: {}",
                        name, status.error().message);
  }
  connection.governor.TakeLimitError();
  host.ReportRebuildFailure(name, code);
  return index.unique_table_mask != 0 ? kHasUnbuiltIndex | kHasUnbuiltUniqueIndex
                                      : kHasUnbuiltIndex;
}

}  // namespace

bool WouldReadStaleIndex(SqlConnectionState& connection, GuestScript& script, size_t offset) {
  connection.guest.plans_with_stale_indexes = true;
  const bool is_compiled = script.CompileStatement(offset).has_value();
  connection.guest.plans_with_stale_indexes = false;
  return is_compiled && connection.guest.reads_stale_index != 0;
}

SqlStatus CheckTemporaryIndexes(SqlConnectionState& connection,
                                std::initializer_list<std::string_view> prefixes) {
  if (connection.guest.has_temporary_database == 0) return {};
  for (const std::string_view prefix : prefixes) {
    // The table can have the expression in a virtual column.
    const auto names = QueryRows(connection.host.GetInstance(), R"sql(
        SELECT name FROM temp.sqlite_master WHERE type != 'trigger' AND instr(upper(sql), ?)
          AND tbl_name IN (SELECT tbl_name FROM temp.sqlite_master WHERE type = 'index') LIMIT 1)sql",
                                 {prefix});
    if (names && names->empty()) continue;
    connection.governor.RecordFatalError(
        {ErrorCode::kStreamExpired,
         fmt::format("the upgrade has changed the results of {} functions, which a temporary index "
                     "may use: open a new stream",
                     prefix)});
    return MakeSqlError("SQLITE_IOERR", "a temporary index is stale");
  }
  return {};
}

SqlStatus RebuildStaleIndexes(SqlConnectionState& connection, TransactionHost& host,
                              bool drops_vector_graphs) {
  Instance& instance = connection.host.GetInstance();
  ASSIGN_OR_RETURN(const auto query_only, QueryText(instance, "PRAGMA query_only"));
  if (query_only == "1") return {};
  ASSIGN_OR_RETURN(const auto defer_foreign_keys, QueryText(instance, "PRAGMA defer_foreign_keys"));
  ASSIGN_OR_RETURN(const std::vector<StaleIndex> indexes, ListStaleIndexes(connection));
  connection.governor.StartTimeout(kRebuildTimeout);
  // A failure affects every stream, so the max_page_count of this one must not cause it.
  instance.CallGuest(kGuestSetPageLimit, kMaxPageLimit);
  const absl::Cleanup restore_page_limit = [&] {
    instance.CallGuest(kGuestSetPageLimit, connection.pragmas.GetPageLimit());
  };
  RETURN_IF_ERROR(RunInSavepoint(connection, [&]() -> SqlStatus {
    RETURN_IF_ERROR(OpenWriteTransaction(connection));
    if (drops_vector_graphs) {
      RETURN_IF_ERROR(
          connection.authorizer.RunTrusted([&] { return DropVectorGraphs(connection); }));
    }
    uint32_t failures = 0;
    uint32_t table_mask = 0;
    for (const StaleIndex& index : indexes) {
      ASSIGN_OR_RETURN(const uint32_t failure, RebuildIndex(connection, host, index));
      failures |= failure;
      if ((failure & kHasUnbuiltUniqueIndex) != 0) table_mask |= index.unique_table_mask;
    }
    const auto code =
        static_cast<int>(instance.CallGuest(kGuestStoreFunctionRevision, failures, table_mask));
    if (code == SQLITE_OK) return {};
    return MakeSqlError(GetResultCodeName(code), "cannot record that the indexes were rebuilt");
  }));
  // The commit of the rebuild has reset defer_foreign_keys.
  if (defer_foreign_keys != "1" || connection.IsInTransaction()) return {};
  return connection.authorizer.RunTrusted(
      [&] { return AssignPragma(instance, *FindPragmaRule("defer_foreign_keys"), "1"); });
}

}  // namespace wakedb
