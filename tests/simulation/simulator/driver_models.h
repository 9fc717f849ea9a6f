#pragma once

#include "tests/simulation/simulator/client_stream.h"

namespace wakedb {

// Sends the requests of one real driver, and treats batons, base_url and errors as it does. The
// calls return a statement's rows as Hrana values.
class DriverModel {
 public:
  struct Traits {
    std::string_view name;
    // Whether all calls belong to one session, whose reads never go backwards.
    bool has_session = false;
    // Whether a PRAGMA holds for later calls.
    bool has_pragmas = false;
    // Whether a temporary table lasts until a call fails.
    bool has_temporary_objects = false;
    // Whether the transaction continues after a failed request.
    bool keeps_transaction = false;
  };

  virtual ~DriverModel() = default;

  virtual Traits GetTraits() const = 0;
  // What the driver tells its application.
  virtual bool IsInTransaction() const = 0;
  // `needs_rows` is false if the application could use a method that returns none.
  virtual DriverResult<Json> ExecuteStatement(const std::string& sql, bool needs_rows) = 0;
  virtual DriverResult<Json> BeginTransaction(const std::string& sql) {
    return ExecuteStatement(sql, /*needs_rows=*/false);
  }
  // `sql` is COMMIT or ROLLBACK.
  virtual DriverResult<Json> EndTransaction(const std::string& sql) {
    return ExecuteStatement(sql, /*needs_rows=*/false);
  }
};

enum class DriverKind : uint8_t {
  kLibsql,
  kServerless,
  kLibsqlClient,
  kWakedbClient,
  kWebSocketClient
};
inline constexpr int kDriverKindCount = 5;

// `stream` is new, and gets the URL of the database.
std::unique_ptr<DriverModel> CreateDriverModel(DriverKind kind, const std::string& database_name,
                                               ClientStream stream);

}  // namespace wakedb
