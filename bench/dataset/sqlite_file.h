#pragma once

#include <sqlite3.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "bench/dataset/operation.h"

namespace wakedb::bench {

// A connection of plain SQLite to a local file. Not thread-safe.
class SqliteFile {
 public:
  // Creates the file if it does not exist.
  static Result<SqliteFile> OpenFile(const std::string& path, const char* vfs_name = nullptr);

  sqlite3* GetConnection() const { return connection_.get(); }

  Status ExecuteScript(const std::string& sql);
  // Keeps the prepared statement. A blob is returned as text.
  Result<std::vector<Row>> ExecuteStatement(const std::string& sql, const Row& arguments = {});

 private:
  struct Deleter {
    void operator()(sqlite3* connection) const { sqlite3_close_v2(connection); }
    void operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }
  };

  Status CheckResultCode(int result_code, std::string_view context) const;

  std::unique_ptr<sqlite3, Deleter> connection_;
  std::map<std::string, std::unique_ptr<sqlite3_stmt, Deleter>> statements_;
};

}  // namespace wakedb::bench
