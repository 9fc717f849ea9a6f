#pragma once

#include <utility>

#include "sql/drop_table_guard.h"
#include "sql/pragmas.h"
#include "sql/statement_kind.h"

namespace wakedb {

// Decides what tenant SQL may do. SQLite consults it whenever it compiles a statement, including
// those behind pragma_* table functions, virtual tables and VACUUM.
class SqlAuthorizer {
 public:
  // SQLite applies most PRAGMAs while it compiles them, even for EXPLAIN or a describe step. The
  // authorizer compiles these as no-ops instead, and the connection acts when the statement runs.
  struct InterceptedPragma {
    const PragmaRule* rule = nullptr;
    std::string value;
  };

  using Argument = std::optional<std::string_view>;

  // Has the arguments and result of SQLite's callback.
  int AuthorizeAction(int action, Argument first, Argument second, Argument schema,
                      bool is_in_trigger);

  // `kind` is the statement that will run, or kExplain for one that is only compiled.
  void StartStatement(StatementKind kind) {
    kind_ = kind;
    intercepted_pragma_.rule = nullptr;
    dropped_table_.reset();
  }

  // Runs `function`, whose SQL is not the tenant's, without checks.
  template <typename Function>
  SqlStatus RunTrusted(Function function) {
    is_trusted_ = true;
    SqlStatus status = function();
    is_trusted_ = false;
    return status;
  }

  const InterceptedPragma& GetInterceptedPragma() const { return intercepted_pragma_; }
  // Returns and clears the reason for the last denial.
  std::optional<SqlError> TakeDenial() { return std::exchange(denial_, std::nullopt); }
  // The table that the compiled statement drops, or null.
  const DroppedTable* GetDroppedTable() const { return dropped_table_.get(); }
  bool HasCreatedTemporaryObject() const { return has_created_temporary_object_; }
  // Whether a table or function of FTS, R*Tree or Geopoly has been used. They parse their own
  // binary formats, and have SQLite's known memory errors.
  bool HasUsedIndexExtension() const { return has_used_index_extension_; }

 private:
  int AuthorizePragma(std::string_view name, Argument argument, bool is_temporary);
  int DenyAction(std::string_view description);

  StatementKind kind_ = StatementKind::kEmpty;
  bool is_trusted_ = false;
  bool has_created_temporary_object_ = false;
  bool has_used_index_extension_ = false;
  InterceptedPragma intercepted_pragma_;
  std::unique_ptr<DroppedTable> dropped_table_;
  std::optional<SqlError> denial_;
};

}  // namespace wakedb
