#pragma once

#include <functional>
#include <vector>

#include "cli/client/local_file.h"
#include "sql/statement_values.h"

namespace wakedb {

// The sandboxed SQLite of the nodes, on a local file that nothing else uses. It starts with the
// settings of the sqlite3 program, and keeps its journals in unnamed files in TMPDIR. Its calls
// block the thread.
class LocalDatabase final : private GuestHost {
 public:
  using Argument = std::optional<std::string_view>;
  // Gets the action and the first two arguments of SQLite's authorizer, and returns its result.
  using Authorizer = std::function<int(int action, Argument first, Argument second)>;

  // `file` is empty, is open for reading and writing, and outlives this object.
  LocalDatabase(LinearMemory memory, FILE* file);

  // A null function allows everything.
  void SetAuthorizer(Authorizer authorize_action) {
    authorize_action_ = std::move(authorize_action);
  }
  // Runs every statement of `sql`.
  SqlStatus ExecuteSql(std::string_view sql, RowVisitor visit_row = IgnoreRow);
  bool IsInTransaction() const { return instance_.GetSharedState().is_in_transaction != 0; }

 private:
  static void IgnoreRow(std::span<const ValueView>) {}

  uint64_t HandleRequest(const HostRequest& request) override;
  bool AdmitMemory(size_t) override { return true; }
  void HandleTimerTick() override {}
  void HandleTrap(Error error) override { fatal_error_ = std::move(error); }

  SqlStatus RunStatements(std::string_view sql, RowVisitor visit_row);
  uint64_t OpenScratchFile();
  uint64_t AccessFile(int descriptor, const HostRequest& request);
  uint64_t StopGuest(Error error);

  Instance instance_;
  FILE* main_file_;
  Authorizer authorize_action_;
  // File number n is at index n - 1. A closed file is null.
  std::vector<StdioFile> scratch_files_;
  std::optional<Error> fatal_error_;
};

}  // namespace wakedb
