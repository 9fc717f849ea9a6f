#pragma once

// Ownership and error types for calls of sandboxed SQLite. sqlite3.h supplies only constants.

#include <sqlite3.h>

#include <array>
#include <expected>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "sandbox/instance.h"

namespace wakedb {

// Owns an object in the guest's memory, or nothing.
template <GuestCall kReleaseCall>
class GuestObject {
 public:
  GuestObject() = default;
  GuestObject(Instance& instance, uint32_t address)
      : instance_(address == 0 ? nullptr : &instance, Releaser{address}) {}

  explicit operator bool() const { return instance_ != nullptr; }
  Instance& GetInstance() const { return *instance_; }
  uint32_t GetAddress() const { return instance_.get_deleter().address; }
  uint32_t CallGuest(GuestCall call, uint32_t second = 0, uint32_t third = 0) const {
    return instance_->CallGuest(call, GetAddress(), second, third);
  }

 private:
  struct Releaser {
    void operator()(Instance* instance) const { instance->CallGuest(kReleaseCall, address); }
    uint32_t address;
  };

  std::unique_ptr<Instance, Releaser> instance_;
};

using GuestBuffer = GuestObject<kGuestFree>;

struct CompiledStatement : GuestObject<kGuestFinalize> {
  uint32_t size_bytes = 0;
  uint32_t parameter_count = 0;
  bool is_explain = false;
  bool is_read_only = false;
  bool has_columns = false;
};

// The failure of one step. The connection stays usable.
struct SqlError {
  // A Hrana error code with static storage.
  std::string_view code;
  std::string message;
};

template <typename T>
using SqlResult = std::expected<T, SqlError>;
using SqlStatus = SqlResult<void>;

template <typename... Args>
std::unexpected<SqlError> MakeSqlError(std::string_view code, fmt::format_string<Args...> format,
                                       Args&&... args) {
  return std::unexpected(SqlError{code, fmt::format(format, std::forward<Args>(args)...)});
}

std::string_view GetResultCodeName(int extended_code);
// Returns the error of the last call of `instance`.
std::unexpected<SqlError> GetLastSqlError(Instance& instance);

SqlResult<GuestBuffer> AllocateGuestBuffer(Instance& instance, size_t size_bytes);

// SQL text that is copied into the guest once, however many statements it has.
class GuestScript {
 public:
  GuestScript(Instance& instance, std::string_view sql) : instance_(instance), sql_(sql) {}

  // Compiles the statement at `offset` and advances `offset` past it. The result is null if only
  // comments and spaces remain.
  SqlResult<CompiledStatement> CompileStatement(size_t& offset);

 private:
  Instance& instance_;
  std::string_view sql_;
  GuestBuffer text_;
};

// Compiles the first statement of `sql`, and fails if it has none.
SqlResult<CompiledStatement> CompileStatement(Instance& instance, std::string_view sql);

// Runs `sql` and returns the first column of its last row, if it has a row.
SqlResult<std::optional<std::string>> QueryText(Instance& instance, const std::string& sql);

// Its size does not depend on the guest. Columns that the statement lacks are empty.
using TextRow = std::array<std::string, 8>;
using TextRows = std::vector<TextRow>;

// Runs only the first statement of `sql`, with `arguments` bound as text. NULL is returned as "".
SqlResult<TextRows> QueryRows(Instance& instance, const std::string& sql,
                              std::initializer_list<std::string_view> arguments = {});

// Sets a boolean SQLITE_DBCONFIG_* option.
void SetHandleOption(Instance& instance, int option, bool is_enabled);

}  // namespace wakedb
