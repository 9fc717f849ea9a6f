#pragma once

#include <absl/container/node_hash_map.h>

#include "sql/authorizer.h"
#include "sql/resource_governor.h"
#include "sql/runahead/schema_pages.h"
#include "sql/runahead/speculative_file.h"
#include "sql/statement_cache.h"

namespace wakedb {

// The statements of a program from the running one on.
struct RemainingProgram {
  std::span<const Step> steps;
  // Where the running statement starts in the SQL of the first step.
  size_t sql_offset = 0;
  const PortableState* state = nullptr;
};

// A SQLite connection over a SpeculativeFile, for one version of the schema. It shares no state
// with the real connection, and has no access to the TransactionHost.
class SpeculativeConnection {
 public:
  // `snapshot` is as for SpeculativeFile.
  SpeculativeConnection(const SnapshotRef& snapshot, const DatabaseHeader& header,
                        SchemaPages schema);
  // Never suspends.
  ~SpeculativeConnection();

  // Runs the queries and row changes of `program` in a transaction that it rolls back. It yields,
  // but never waits for the store. The snapshot must be pinned, and no governor may be active.
  PassResult RunPass(const RemainingProgram& program, int64_t cost_limit);
  // Makes a pass that has yielded return soon.
  void CancelPass();
  // Call it after the last pass of a program.
  void FinishProgram();

  // False if it has failed, or if SQLite may have cached schema data from a synthetic page.
  bool IsReusable() const { return is_reusable_; }
  const DatabaseHeader& GetHeader() const { return header_; }
  size_t GetMemoryBytes() const { return governor_.GetMemoryBytes(); }

 private:
  // How one statement of the program is run.
  struct Speculation {
    StatementKind kind = StatementKind::kEmpty;
    std::string sql;
    StatementPlan plan;
    bool allows_left_joins = true;
    bool has_left_joins = false;
    bool has_zero_rows = false;
  };

  void RunGuarded(absl::FunctionRef<void()> function);
  SqlStatus OpenHandle();
  SqlStatus UnloadSchema();
  void ApplySchemaFilter();
  void RunStatements(const RemainingProgram& program);
  // `is_running` is whether the real connection waits for a page of this statement.
  void RunStatement(std::string_view sql, const Step& step, bool is_running);
  // Call it after the last attempt of each statement.
  void TrackWarmQuery(std::string_view sql, StatementKind kind);
  void PlanSpeculation(std::string_view sql, const Step& step, Speculation& speculation);
  StatementPlan ExplainSql(std::string_view sql, const Step& step);
  // Returns an extended result code.
  int AttemptStatement(const Step& step, const Speculation& speculation);
  void BeginTransaction(StatementKind kind);
  // Binds the arguments of `step`. Returns null on an error. The cache owns the statement.
  sqlite3_stmt* PrepareStatement(std::string_view sql, const Step& step);
  sqlite3_stmt* CompileStatement(std::string_view sql);
  void RollBackTransaction();

  const SnapshotRef& snapshot_;
  const DatabaseHeader header_;
  const SchemaPages schema_;
  SchemaFilter schema_filter_{schema_};
  ResourceGovernor governor_;
  SqlAuthorizer authorizer_;
  SessionPragmas pragmas_;
  SqliteHandle handle_;
  // Owned by `governor_`.
  SpeculativeFile* file_ = nullptr;
  StatementCache statements_;
  // By the hash of the SQL. A LIMIT can be an argument, so then the step is part of the key.
  absl::node_hash_map<std::pair<uint64_t, const Step*>, Speculation> speculations_;
  // The queries of the current program that have run without a miss, by the address of their SQL.
  absl::flat_hash_set<const char*> warm_queries_;
  // How many more queries of this pass may miss before it stops adding to `warm_queries_`.
  int remaining_cold_query_count_ = 0;
  bool is_reusable_ = true;
  bool is_writing_ = false;
};

}  // namespace wakedb
