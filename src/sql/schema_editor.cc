#include "sql/schema_editor.h"

#include <absl/strings/numbers.h>

namespace wakedb {

SqlStatus EditSchemaTable(Instance& instance, std::string_view schema,
                          absl::FunctionRef<SqlStatus()> edit_rows) {
  ASSIGN_OR_RETURN(const auto version,
                   QueryText(instance, fmt::format("PRAGMA {}.schema_version", schema)));
  int32_t current_version = 0;
  if (!absl::SimpleAtoi(version.value_or(""), &current_version))
    return MakeSqlError("SQLITE_CORRUPT", "cannot read the schema_version of {}", schema);
  const auto next_version = static_cast<int32_t>(int64_t{current_version} + 1);
  SetHandleOption(instance, SQLITE_DBCONFIG_DEFENSIVE, false);
  SetHandleOption(instance, SQLITE_DBCONFIG_WRITABLE_SCHEMA, true);
  const SqlStatus status = [&]() -> SqlStatus {
    RETURN_IF_ERROR(edit_rows());
    // Unlike writable_schema = RESET, this also makes a later rollback drop the parsed schema.
    RETURN_IF_ERROR(
        QueryRows(instance, fmt::format("PRAGMA {}.schema_version = {}", schema, next_version)));
    return {};
  }();
  SetHandleOption(instance, SQLITE_DBCONFIG_WRITABLE_SCHEMA, false);
  SetHandleOption(instance, SQLITE_DBCONFIG_DEFENSIVE, true);
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(
      QueryRows(instance, fmt::format("SELECT 1 FROM {}.sqlite_master WHERE 0", schema)));
  return {};
}

}  // namespace wakedb
