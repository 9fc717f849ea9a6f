#include "sql/authorizer.h"

#include "sql/tokenizer.h"

namespace wakedb {
namespace {

// StatementRunner replaces these statements, but cannot replace their table functions. FTS5 reads
// SQLite's own data_version, always with a schema name.
bool IsEmulatedPragma(std::string_view name) {
  const PragmaRule* rule = FindPragmaRule(name);
  return rule != nullptr && (rule->substitute_sql != nullptr || rule->name == "data_version");
}

// The guest reports a module by its name too.
bool IsIndexExtension(std::string_view function_name) {
  return Token{function_name.substr(0, 3)} == "FTS" ||
         Token{function_name.substr(0, 5)} == "RTREE" ||
         Token{function_name.substr(0, 7)} == "GEOPOLY";
}

}  // namespace

int SqlAuthorizer::AuthorizeAction(int action, Argument first, Argument second, Argument schema,
                                   bool is_in_trigger) {
  if (is_in_trigger && dropped_table_) dropped_table_->fires_triggers = true;
  if (action == SQLITE_FUNCTION && IsIndexExtension(second.value_or("")))
    has_used_index_extension_ = true;
  if (is_trusted_) return SQLITE_OK;
  const bool is_temporary = schema == "temp";
  switch (action) {
    case SQLITE_PRAGMA:
      if (first && !schema && kind_ != StatementKind::kReadPragma &&
          kind_ != StatementKind::kExplain && IsEmulatedPragma(*first)) {
        return DenyAction(fmt::format("pragma_{0}, unlike PRAGMA {0},", *first));
      }
      return AuthorizePragma(first.value_or(""), second, is_temporary);
    case SQLITE_ATTACH:
      // VACUUM attaches an unnamed temporary database.
      if (kind_ == StatementKind::kVacuum && first == "") return SQLITE_OK;
      return DenyAction("ATTACH or VACUUM INTO");
    case SQLITE_DROP_TABLE:
    case SQLITE_DROP_TEMP_TABLE:
      dropped_table_ = std::make_unique<DroppedTable>(std::string(schema.value_or("")),
                                                      std::string(first.value_or("")));
      return SQLITE_OK;
    case SQLITE_DETACH:
      return DenyAction("DETACH");
    case SQLITE_INSERT:
      // Every way to create a temporary object inserts into the temporary schema table.
      if (is_temporary && IsWrite(kind_)) has_created_temporary_object_ = true;
      return SQLITE_OK;
    default:
      return SQLITE_OK;
  }
}

int SqlAuthorizer::AuthorizePragma(std::string_view name, Argument argument, bool is_temporary) {
  using enum PragmaPolicy;
  const PragmaRule* rule = FindPragmaRule(name);
  if (rule == nullptr) return DenyAction(fmt::format("PRAGMA {}", name));
  if (is_temporary && rule->WritesDatabase(argument.has_value())) {
    return DenyAction(fmt::format("PRAGMA temp.{}", name));
  }
  if (rule->substitute_sql != nullptr) {
    intercepted_pragma_ = {rule};
    return SQLITE_IGNORE;
  }
  if (!argument) return SQLITE_OK;
  if (is_temporary && rule->name == kMaxPageCountPragma)
    return DenyAction("setting PRAGMA temp.max_page_count");
  switch (rule->policy) {
    case kRead:
    case kWrite:
    case kStored:
      return SQLITE_OK;
    case kAutoVacuum:
    case kSession:
      intercepted_pragma_ = {rule, std::string(*argument)};
      return SQLITE_IGNORE;
    case kIgnored:
      return SQLITE_IGNORE;
    case kProtected:
      break;
  }
  return DenyAction(fmt::format("setting PRAGMA {}", name));
}

int SqlAuthorizer::DenyAction(std::string_view description) {
  denial_ = SqlError{"SQLITE_AUTH", fmt::format("{} is not allowed", description)};
  return SQLITE_DENY;
}

}  // namespace wakedb
