#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/format_level.h"
#include "sql/program.h"
#include "storage/snapshot.h"

namespace wakedb {

class InputSource;
class PrefetchList;
class UsageObserver;

// A program yields after running for this long.
inline constexpr Duration kSqlTimeSlice = 1ms;

enum class StaleIndexUse : uint8_t {
  kUnstoppable,  // By a write, or after results were streamed. The host must return no error.
  kStoppable,    // By a read, before any result was streamed.
  kPossible,     // The program is about to stream, and a later step may need a stale index.
};

// Supplies the snapshots and the write lock for one ExecuteProgram() call. A transaction that spans
// several calls sees an equivalent host in each.
class TransactionHost {
 public:
  // Fails if the snapshot of the open transaction is too old for the first statement of `sql`. The
  // error stops the program if that statement reads the snapshot.
  virtual Status CheckSnapshotAge(std::string_view /*sql*/) const { return {}; }

  // `may_write` is true for an explicit deferred transaction, which may be upgraded later.
  virtual SnapshotRef BeginRead(bool may_write) = 0;

  // Waits for the database's write lock. The pointer holds the lock until it is destroyed. To
  // upgrade a read transaction, the caller compares its LSN with that of the write set's base, and
  // reports SQLITE_BUSY_SNAPSHOT if they differ.
  virtual Result<std::shared_ptr<WriteSet>> BeginWrite() = 0;

  // Called before SQLite writes a page. Until then the host may give up the write lock. If it
  // cannot get it back, it returns false, and the statement fails with SQLITE_BUSY_SNAPSHOT.
  virtual bool RetainWriteLock() { return true; }

  // Appends the commit to the log without waiting for its confirmation: the host holds the results
  // back instead (A4). After an error the connection must be discarded.
  virtual Status CommitWrite(WriteSet& write_set) = 0;

  // Called after each yield, and may suspend. `virtual_cpu_time` is the cost of the time slice in
  // the simulation, and otherwise zero. An error stops the program before any further commit.
  virtual Status FinishTimeSlice(Duration /*virtual_cpu_time*/) { return {}; }

  // The cluster's level. Below 3, LIKE must compute what release 0.2.0 does.
  virtual FormatLevel GetFormatLevel() const { return FormatLevel::kNewest; }

  // Called before a write rebuilds the stale indexes (sql/stale_indexes.h), and when a read may
  // scan or fail instead of using one. An error stops the program. Never suspends.
  virtual Status HandleStaleIndex(StaleIndexUse) { return {}; }

  // Called for each failure of that rebuild that does not fail the write. Never suspends.
  virtual void ReportRebuildFailure(std::string_view /*index_name*/,
                                    std::string_view /*error_code*/) {}

 protected:
  ~TransactionHost() = default;
};

// The part of a session's connection state that can move to another connection or node.
struct PortableState {
  int64_t last_insert_rowid = 0;
  int64_t change_count = 0;
  int64_t total_change_count = 0;
  // Connection-scoped PRAGMAs that the session has set, such as foreign_keys.
  std::vector<std::pair<std::string, std::string>> pragmas;

  bool operator==(const PortableState&) const = default;
  WAKEDB_FIELDS(last_insert_rowid, change_count, total_change_count, pragmas)
};

struct SqlOptions {
  // Limits on one statement's run time, including its page misses.
  Duration read_statement_timeout = 60s;
  Duration write_statement_timeout = 30min;
  // Limit on the encoded results of a program that is not streamed.
  size_t max_result_bytes = 32 * kMiB;
  // Limit on the text of one statement.
  size_t max_sql_bytes = 16 * kMiB;
  // Limit on one TEXT or BLOB value, and on one stored row.
  size_t max_value_bytes = 64 * kMiB;
  // Limit on SQLite's heap memory for one connection.
  size_t max_connection_memory_bytes = 256 * kMiB;
  // Limit on one connection's journals, sort runs and temporary tables, in addition to three times
  // the database size: changed pages, a savepoint journal and a statement journal.
  uint64_t max_temporary_bytes = 2 * kGiB;
  // Whether a page miss starts speculative execution, which fetches later pages in parallel.
  bool runahead = true;
  // Defines SQL functions that corrupt or hang their own sandbox (sandbox/guest/fault_functions.c).
  // Off because a caller can damage its database with them. Turn it on only to test containment
  // (journal/sqlite-sandbox.md).
  bool fault_functions = false;
  // For CheckComputedIndexes(): the argument of PRAGMA integrity_check names an index
  // (sandbox/guest/index_comparison.c).
  bool compares_indexes = false;
};

struct PageMiss {
  SnapshotRef snapshot;
  PageNumber page_number;
  // Whether the statement would gain nothing from runahead while it waits for the page.
  bool is_lookup;
};

// Why a transaction was rolled back before its client has ended it.
struct AbortCause {
  // Follows "rolled back by" in the errors of its statements.
  std::string description;
  // Selects SQLITE_BUSY_SNAPSHOT instead of SQLITE_ABORT.
  bool is_conflict = false;

  WAKEDB_FIELDS(description, is_conflict)
};

struct ExecutionContext {
  TransactionHost& host;
  // The connection sets its deadline for each statement.
  ReadContext& read_context;
  // Applied before the first step and updated after the last.
  PortableState& state;
  // Receives the encoded events (sql/results.h).
  std::string& results;
  // If not null, `results` is passed to it and cleared whenever it holds about 64 KiB.
  const ByteSink* result_sink = nullptr;
  // Makes every write a step error.
  bool is_read_only = false;
  // If null, the program uses the node's clock and SQLite's own rowids.
  InputSource* inputs = nullptr;
  // Makes a deferred BEGIN take the write lock. Unlike BEGIN IMMEDIATE, that changes no result.
  bool locks_at_begin = false;
  // The connection clears this when SQLite ends the open transaction. Until then no statement gets
  // a snapshot, and the program stops after its first statement.
  bool must_end_transaction = false;
  // For a stateless read without `result_sink`: lets the program end at an early page miss, once
  // that page's request has started. It then sets `miss` and leaves no results.
  bool may_stop_at_miss = false;
  std::optional<PageMiss> miss;
};

// A SQLite connection to one database, with its prepared statements. One fiber uses it at a time,
// on any worker. Snapshots with the same LSN must have the same content during its lifetime.
// Destroying it rolls back its transaction without suspending.
class Connection {
 public:
  virtual ~Connection() = default;

  // SQL errors and exceeded limits are step errors inside the results. An error of the host, the
  // storage or the result sink stops the program and is returned; the connection must then be
  // discarded. The same holds after the sandbox has stopped SQLite, for a fault, a stack overflow
  // or an operation that outlasts the timeout. Earlier steps may have committed.
  virtual Status ExecuteProgram(const Program& program, ExecutionContext& context) = 0;

  // Outside a transaction: continues as in an aborted one, whose statements report `cause`.
  virtual void EnterAbortedState(AbortCause cause) = 0;
  // Returns nothing unless it is in an aborted transaction.
  virtual std::optional<AbortCause> GetAbortCause() const = 0;

  // Also true for a transaction that SQLite has rolled back and the client has not ended yet.
  virtual bool IsInTransaction() const = 0;

  // Whether it holds session state outside PortableState: an open transaction or temporary
  // objects.
  virtual bool IsBoundToSession() const = 0;
  // Whether it holds such state that outlasts a transaction and its failed COMMIT.
  virtual bool HasTemporaryState() const = 0;
  // For an unbound connection: whether another session would observe nothing of the earlier ones.
  virtual bool IsReusable() const = 0;
  // Whether it has run FTS, R*Tree or Geopoly, and so is the likeliest to have a memory error.
  virtual bool HasUsedIndexExtension() const = 0;

  virtual uint64_t GetProgramCount() const = 0;
  // Heap memory that SQLite holds for this connection.
  virtual size_t GetMemoryBytes() const = 0;
  // Adds the memory that repeating the last statement would read, apart from its B-tree pages.
  virtual void ListHotRanges(PrefetchList& list) const = 0;
};

// Reads no page and never suspends. Writes past `max_size_bytes` fail with SQLITE_FULL.
// `observer`, if not null, must be alive while a program runs.
Result<std::unique_ptr<Connection>> OpenConnection(uint32_t page_size, uint64_t max_size_bytes,
                                                   const SqlOptions& options,
                                                   UsageObserver* observer = nullptr);

}  // namespace wakedb
