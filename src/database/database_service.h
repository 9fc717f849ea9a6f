#pragma once

#include <memory>
#include <string>

#include "cluster/membership.h"
#include "database/api/administration.h"
#include "database/api/options.h"
#include "database/api/session.h"
#include "database/api/top_statements.h"
#include "database/common/revocation_tracker.h"

namespace wakedb {

// Everything that one node does with databases, below the client protocols. It lives as long as
// the process. Thread-safe.
class DatabaseService {
 public:
  virtual ~DatabaseService() = default;

  // Makes no request: an unknown database is reported by the first query.
  virtual std::unique_ptr<Session> OpenSession(std::string database_name) = 0;

  // Fails with kNotFound for an unknown database, and wakes nothing. It can miss a recent deletion.
  virtual Status CheckDatabaseExists(const std::string& name, TimePoint deadline) = 0;

  // Wakes nothing. `token_issue_time` is as in QueryRequest.
  virtual Result<TopStatements> FetchTopStatements(const std::string& name,
                                                   std::optional<WallTime> token_issue_time) = 0;

  virtual Administration& GetAdministration() = 0;
  virtual RevocationTracker& GetRevocations() = 0;

  // Whether the node has a live log stream, is not draining, and is not replaceable (Membership).
  virtual bool IsReady() = 0;

  // Leaves placement and releases every database. Sessions keep working by forwarding.
  virtual void DrainDatabases(TimePoint deadline) = 0;
};

// Opens the node's log stream and registers its peer handlers. The references must outlive it.
Result<std::unique_ptr<DatabaseService>> StartDatabaseService(const RegionalStores& stores,
                                                              PeerNetwork& peers,
                                                              Membership& membership,
                                                              const DatabaseOptions& options,
                                                              TimePoint deadline);

}  // namespace wakedb
