#pragma once

#include <cstddef>
#include <cstdint>

namespace wakedb {

// Identifies a statement within its program. It ascends from one to the next, and is never 0.
constexpr uint64_t MakeStatementPosition(size_t step_index, size_t sql_offset) {
  return (uint64_t{step_index} + 1) << 32 | sql_offset;
}

struct RowidRequest {
  // Identifies a table of the main database.
  uint32_t root_page = 0;
  // SQLite's own choice. It and all higher rowids are unused.
  int64_t default_rowid = 0;
  bool is_autoincrement = false;
  // The table has a row with the previous answer, so this one must be at least `default_rowid`.
  bool is_retry = false;
  // Its low 31 bits. It changes whenever `root_page` can identify another table.
  uint32_t schema_cookie = 0;
};

// Supplies what a program's results depend on besides its snapshot and its session's state. The
// guest is not trusted, so it may make any calls. Only ChooseRowid() may suspend.
class InputSource {
 public:
  struct Scope {
    // Each statement then gets its own random values from the seed. Otherwise the generator
    // continues from an earlier program.
    bool seeds_random = false;
    // Otherwise ChooseRowid() is called only for tables with AUTOINCREMENT.
    bool chooses_all_rowids = false;
  };

  // Precedes each execution of the program.
  virtual Scope StartProgram() = 0;
  virtual void StartStatement(uint64_t position) = 0;
  virtual int64_t GetUnixMilliseconds() = 0;
  virtual uint64_t GenerateSeedWord() = 0;
  virtual int64_t ChooseRowid(const RowidRequest& request) = 0;
  // For each other new row of a table with AUTOINCREMENT.
  virtual void RecordExplicitRowid(uint32_t root_page, int64_t rowid) = 0;
  // The open transaction may give a table another root page, as VACUUM does.
  virtual void RecordRootPageChange() {}

 protected:
  ~InputSource() = default;
};

}  // namespace wakedb
