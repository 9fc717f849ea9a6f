#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/sqlite_api.h"

namespace wakedb {

inline constexpr std::string_view kMaxPageCountPragma = "max_page_count";
// SQLite's largest page number, and the default of that PRAGMA.
inline constexpr uint32_t kMaxPageLimit = 0xfffffffe;

enum class PragmaPolicy : uint8_t {
  kRead,        // Only reads, with or without an argument.
  kWrite,       // Writes, with or without an argument.
  kStored,      // A value in the database header.
  kAutoVacuum,  // Like kStored, but an assignment also changes the connection's next VACUUM.
  kSession,     // A connection setting that PortableState carries.
  kIgnored,     // An assignment succeeds without effect.
  kProtected,   // An assignment is an error.
};

struct PragmaRule {
  bool WritesDatabase(bool has_argument) const {
    return policy == PragmaPolicy::kWrite ||
           (has_argument &&
            (policy == PragmaPolicy::kStored || policy == PragmaPolicy::kAutoVacuum));
  }

  std::string_view name;
  PragmaPolicy policy;
  // For kSession.
  std::string_view default_value = "0";
  // For kIgnored: if not null, the query that runs instead of the PRAGMA.
  const char* substitute_sql = nullptr;
};

// Looks `name` up in the allowlist, ignoring case. Returns null if it is not listed.
const PragmaRule* FindPragmaRule(std::string_view name);

SqlStatus AssignPragma(Instance& instance, const PragmaRule& rule, std::string_view value);

// The kSession PRAGMAs of one connection that differ from their defaults.
// The functions run SQL that the caller must exempt from the authorizer.
class SessionPragmas {
 public:
  using Values = std::vector<std::pair<std::string, std::string>>;

  const Values& GetValues() const { return values_; }
  bool EnforcesForeignKeys() const;
  // The stream's max_page_count.
  uint32_t GetPageLimit() const;
  // Setting case_sensitive_like makes LIKE non-deterministic for the rest of the connection's life.
  bool HasReplacedLike() const { return has_replaced_like_; }

  SqlStatus AssignValue(Instance& instance, const PragmaRule& rule, std::string_view value);
  SqlStatus ReplaceValues(Instance& instance, const Values& values);
  // Reads the values again: SQLite resets defer_foreign_keys when a transaction ends.
  SqlStatus RefreshValues(Instance& instance);

 private:
  SqlStatus RecordValue(Instance& instance, const PragmaRule& rule,
                        std::string_view assigned_value);
  void StoreValue(const PragmaRule& rule, std::string_view value);

  Values values_;
  bool has_replaced_like_ = false;
};

// Changes `values` as a ROLLBACK does, for a transaction that has lost its connection.
void ResetTransactionPragmas(SessionPragmas::Values& values);

}  // namespace wakedb
