#include "sql/vector_graphs.h"

#include <absl/strings/numbers.h>

#include "sql/tokenizer.h"

namespace wakedb {
namespace {

constexpr std::string_view kMetadataTable = "main.libsql_vector_meta_shadow";

std::optional<std::string> FindIndexWithGraph(SqlConnectionState& connection) {
  if (connection.guest.has_vector_indexes == 0) return std::nullopt;
  Instance& instance = connection.host.GetInstance();
  const auto name = instance.ViewText(instance.CallGuest(kGuestFindIndexWithGraph));
  return name ? std::optional<std::string>(*name) : std::nullopt;
}

SqlStatus DropGraph(Instance& instance, const std::string& index_name) {
  RETURN_IF_ERROR(
      QueryText(instance, "DROP TABLE main." + QuoteIdentifier(index_name + "_shadow")));
  // Each VACUUM of libSQL duplicates the row, and a deletion by primary key removes only one.
  const std::string sql = fmt::format("DELETE FROM {} WHERE name = ? RETURNING 1", kMetadataTable);
  // A trigger can insert the row again, so the initial row count bounds the deletions.
  ASSIGN_OR_RETURN(const auto count_text,
                   QueryText(instance, fmt::format("SELECT count(*) FROM {}", kMetadataTable)));
  int64_t row_count = 0;
  if (!absl::SimpleAtoi(count_text.value_or(""), &row_count))
    return MakeSqlError("SQLITE_INTERNAL", "cannot count the rows of {}", kMetadataTable);
  for (; row_count > 0; --row_count) {
    ASSIGN_OR_RETURN(const TextRows rows, QueryRows(instance, sql, {index_name}));
    if (rows.empty()) break;
  }
  return {};
}

}  // namespace

bool HasVectorGraph(SqlConnectionState& connection) {
  return FindIndexWithGraph(connection).has_value();
}

SqlStatus DropVectorGraphs(SqlConnectionState& connection) {
  if (!HasVectorGraph(connection)) return {};
  Instance& instance = connection.host.GetInstance();
  while (const std::optional<std::string> index_name = FindIndexWithGraph(connection)) {
    if (const SqlStatus status = DropGraph(instance, *index_name); !status) {
      return MakeSqlError(status.error().code, "cannot drop libSQL's graph of index {}: {}",
                          *index_name, status.error().message);
    }
  }
  // A dump that is being loaded has the metadata of indexes that it has not created yet.
  ASSIGN_OR_RETURN(const auto row,
                   QueryText(instance, fmt::format("SELECT 'row' FROM {}", kMetadataTable)));
  if (!row) RETURN_IF_ERROR(QueryText(instance, fmt::format("DROP TABLE {}", kMetadataTable)));
  return {};
}

}  // namespace wakedb
