#include "sql/pragmas.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

namespace wakedb {
namespace {

using enum PragmaPolicy;

constexpr size_t kMaxValueBytes = 32;
constexpr std::string_view kForeignKeys = "foreign_keys";

constexpr PragmaRule kRules[] = {
    {"collation_list", kRead},
    {"compile_options", kRead},
    {"data_version", kRead},
    {"database_list", kRead},
    {"foreign_key_check", kRead},
    {"foreign_key_list", kRead},
    {"freelist_count", kRead},
    {"function_list", kRead},
    {"index_info", kRead},
    {"index_list", kRead},
    {"index_xinfo", kRead},
    {"integrity_check", kRead},
    {"module_list", kRead},
    {"page_count", kRead},
    {"pragma_list", kRead},
    {"quick_check", kRead},
    {"table_info", kRead},
    {"table_list", kRead},
    {"table_xinfo", kRead},
    {"incremental_vacuum", kWrite},
    {"optimize", kWrite},
    {"application_id", kStored},
    {"user_version", kStored},
    {"auto_vacuum", kAutoVacuum},
    {"automatic_index", kSession, "1"},
    {kForeignKeys, kSession, "1"},
    {kMaxPageCountPragma, kSession, "4294967294"},
    {"analysis_limit", kSession},
    {"case_sensitive_like", kSession},
    {"defer_foreign_keys", kSession},
    {"ignore_check_constraints", kSession},
    {"legacy_alter_table", kSession},
    {"query_only", kSession},
    {"recursive_triggers", kSession},
    {"reverse_unordered_selects", kSession},
    {"cache_size", kIgnored},
    {"cache_spill", kIgnored},
    {"cell_size_check", kIgnored},
    {"checkpoint_fullfsync", kIgnored},
    {"count_changes", kIgnored},
    {"encoding", kIgnored},
    {"full_column_names", kIgnored},
    {"fullfsync", kIgnored},
    {"journal_size_limit", kIgnored},
    {"legacy_file_format", kIgnored},
    {"locking_mode", kIgnored},
    {"page_size", kIgnored},
    {"read_uncommitted", kIgnored},
    {"short_column_names", kIgnored},
    {"shrink_memory", kIgnored},
    {"temp_store", kIgnored},
    {"trusted_schema", kIgnored},
    {"busy_timeout", kIgnored, {}, "SELECT 0 AS timeout"},
    {"journal_mode", kIgnored, {}, "SELECT 'wal' AS journal_mode"},
    {"mmap_size", kIgnored, {}, "SELECT 0 AS mmap_size"},
    {"synchronous", kIgnored, {}, "SELECT 2 AS synchronous"},
    {"wal_autocheckpoint", kIgnored, {}, "SELECT 0 AS wal_autocheckpoint"},
    {"wal_checkpoint", kIgnored, {}, "SELECT 0 AS busy, 0 AS log, 0 AS checkpointed"},
    {"schema_version", kProtected},
    {"secure_delete", kProtected},
    {"writable_schema", kProtected},
};

// Returns nothing for a `value` that SQLite ignores.
std::optional<uint32_t> ParsePageLimit(std::string_view value) {
  const std::string text(value);
  int64_t page_count = 0;
  const bool is_integer = absl::StartsWithIgnoreCase(text, "0x")
                              ? absl::SimpleHexAtoi(text, &page_count)
                              : absl::SimpleAtoi(text, &page_count);
  if (!is_integer || page_count <= 0) return std::nullopt;
  return std::min<int64_t>(page_count, kMaxPageLimit);
}

}  // namespace

const PragmaRule* FindPragmaRule(std::string_view name) {
  for (const PragmaRule& rule : kRules) {
    if (std::ranges::equal(name, rule.name, {}, absl::ascii_tolower)) return &rule;
  }
  return nullptr;
}

SqlStatus AssignPragma(Instance& instance, const PragmaRule& rule, std::string_view value) {
  if (value.size() > kMaxValueBytes) {
    return MakeSqlError("SQLITE_ERROR", "value of PRAGMA {} exceeds {} bytes", rule.name,
                        kMaxValueBytes);
  }
  if (rule.name == kMaxPageCountPragma) {
    // SQLite's statement would read the file, and could raise the limit above the database's.
    if (const std::optional<uint32_t> page_limit = ParsePageLimit(value))
      instance.CallGuest(kGuestSetPageLimit, *page_limit);
    return {};
  }
  const std::string escaped_value = absl::StrReplaceAll(std::string(value), {{"'", "''"}});
  RETURN_IF_ERROR(QueryText(instance, fmt::format("PRAGMA {} = '{}'", rule.name, escaped_value)));
  return {};
}

bool SessionPragmas::EnforcesForeignKeys() const {
  return std::ranges::none_of(values_, [](const auto& entry) {
    return entry.first == kForeignKeys && entry.second == "0";
  });
}

uint32_t SessionPragmas::GetPageLimit() const {
  const auto entry = std::ranges::find(values_, kMaxPageCountPragma, &Values::value_type::first);
  return entry == values_.end() ? kMaxPageLimit
                                : ParsePageLimit(entry->second).value_or(kMaxPageLimit);
}

SqlStatus SessionPragmas::AssignValue(Instance& instance, const PragmaRule& rule,
                                      std::string_view value) {
  if (rule.name == "case_sensitive_like") {
    has_replaced_like_ = true;
    // A savepoint makes the virtual tables write their buffered changes.
    if (instance.GetSharedState().is_in_transaction != 0)
      RETURN_IF_ERROR(QueryText(instance, "SAVEPOINT wakedb_flush; RELEASE wakedb_flush"));
    // SQLite rejects an index that uses the replaced function only when it parses the schema.
    instance.CallGuest(kGuestDiscardSchema);
  }
  RETURN_IF_ERROR(AssignPragma(instance, rule, value));
  if (rule.name == kMaxPageCountPragma) {
    if (const std::optional<uint32_t> page_limit = ParsePageLimit(value))
      StoreValue(rule, std::to_string(*page_limit));
    return {};
  }
  return RecordValue(instance, rule, value);
}

SqlStatus SessionPragmas::ReplaceValues(Instance& instance, const Values& values) {
  for (const auto& [name, value] : values_) {
    const PragmaRule& rule = *FindPragmaRule(name);
    if (value != rule.default_value)
      RETURN_IF_ERROR(AssignPragma(instance, rule, rule.default_value));
  }
  values_.clear();
  for (const auto& [name, value] : values) {
    const PragmaRule* rule = FindPragmaRule(name);
    if (rule == nullptr || rule->policy != kSession) {
      return MakeSqlError("SQLITE_AUTH", "PRAGMA {} is not a session setting", name);
    }
    if (value == rule->default_value) {
      // An assignment would make SQLite compile every cached statement again.
      values_.emplace_back(rule->name, value);
    } else {
      RETURN_IF_ERROR(AssignValue(instance, *rule, value));
    }
  }
  return {};
}

SqlStatus SessionPragmas::RefreshValues(Instance& instance) {
  for (const auto& [name, value] : Values(values_)) {
    const PragmaRule& rule = *FindPragmaRule(name);
    // SQLite has raised the limit if the file was larger, and the file can shrink.
    RETURN_IF_ERROR(name == kMaxPageCountPragma ? AssignPragma(instance, rule, value)
                                                : RecordValue(instance, rule, value));
  }
  return {};
}

// SQLite's value can differ from the assigned one, such as 1 for ON. Only case_sensitive_like
// cannot be read.
SqlStatus SessionPragmas::RecordValue(Instance& instance, const PragmaRule& rule,
                                      std::string_view assigned_value) {
  const auto current_value = QueryText(instance, fmt::format("PRAGMA {}", rule.name));
  const std::string_view value = current_value && *current_value ? **current_value : assigned_value;
  if (value.size() > kMaxValueBytes) instance.RejectGuest("oversized PRAGMA value");
  StoreValue(rule, value);
  if (!current_value) return std::unexpected(current_value.error());
  return {};
}

void SessionPragmas::StoreValue(const PragmaRule& rule, std::string_view value) {
  std::erase_if(values_, [&](const auto& entry) { return entry.first == rule.name; });
  if (value != rule.default_value) values_.emplace_back(rule.name, value);
}

void ResetTransactionPragmas(SessionPragmas::Values& values) {
  std::erase_if(values, [](const auto& entry) { return entry.first == "defer_foreign_keys"; });
}

}  // namespace wakedb
