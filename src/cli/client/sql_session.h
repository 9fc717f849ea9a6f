#pragma once

#include "cli/client/node_client.h"
#include "cli/client/session_counters.h"
#include "sql/script/statement_splitter.h"

namespace wakedb {

// One Hrana stream over HTTP. After a failed request it continues on a new stream, and still never
// reads an older state. After a failed BEGIN, or a failed request in a transaction, it refuses
// every statement until ROLLBACK or COMMIT, so that none of them commits alone. Once it has lost
// PRAGMA values or temporary objects, it refuses all statements. It also refuses those that read
// a lost counter, such as last_insert_rowid().
class SqlSession {
 public:
  struct State {
    std::optional<uint64_t> max_staleness_ms;
    // The highest commit token seen.
    std::string commit_token;
    // If false and without max_staleness_ms, reads are linearizable.
    bool accepts_token_reads = false;
    std::string served_by;
  };

  SqlSession(NodeClient& client, const std::string& database_name, State state)
      : client_(client),
        target_("/db/" + database_name + "/v3/pipeline"),
        state_(std::move(state)) {}

  // Returns Hrana's StmtResult, with an infinite float as the string "1e999" or "-1e999".
  // `arguments` are Hrana values. A SQL error is kInvalidArgument. Unless `returns_rows`, the node
  // omits the rows.
  Result<NodeClient::Json> ExecuteStatement(
      const std::string& sql, const NodeClient::Json& arguments = NodeClient::Json::array(),
      bool returns_rows = true);

  struct BatchResult {
    // The StmtResult of each statement that has succeeded.
    std::vector<NodeClient::Json> results;
    // The error of the next statement. Without one, the caller must send any others again.
    Status status;
  };
  // Runs the statements of a StatementBatch in one request, until one fails. For a script: the
  // session must have had no error, and no statement may follow one.
  Result<BatchResult> ExecuteBatch(std::span<const ScriptStatement> statements);

  // Records that the caller omits `sql`. An omitted BEGIN counts as a failed one.
  void RecordSkippedStatement(std::string_view sql);

  // Restarts the node's idle timeouts of the stream and of its transaction. The next statement
  // fails with the error of a failed call.
  void SendKeepAlive();

  // Rolls back an open transaction.
  void CloseStream();

  bool IsInTransaction() const { return is_in_transaction_ || is_transaction_aborted_; }
  // Whether a successful statement may have committed a change.
  bool MayHaveCommitted() const { return may_have_committed_; }
  State& GetState() { return state_; }

 private:
  Result<NodeClient::Json> SendStatement(const std::string& sql, const NodeClient::Json& arguments,
                                         bool returns_rows);
  // Fails if the compiled statement, with its views and triggers, reads a lost counter.
  Status CheckBytecode(const std::string& sql);
  // Sends `request`, returns its StreamResult, and updates `is_in_transaction_`.
  Result<NodeClient::Json> SendRequest(NodeClient::Json request);
  void RecordSuccess(const std::string& sql, const NodeClient::Json& result,
                     bool was_in_transaction, bool is_in_transaction);
  Error MakeSqlError(const NodeClient::Json& error, bool was_in_transaction) const;
  Result<NodeClient::Json> SendPipeline(NodeClient::Json requests);

  NodeClient& client_;
  std::string target_;
  State state_;
  NodeClient::Json baton_;
  bool is_in_transaction_ = false;
  // The caller has not ended a transaction that the stream does not have.
  bool is_transaction_aborted_ = false;
  // That transaction ended with the unknown outcome of a statement that can commit, such as
  // RELEASE.
  bool has_unknown_commit_ = false;
  bool may_have_committed_ = false;
  // A statement has assigned a PRAGMA or created a temporary object, which a new stream would lack.
  bool has_stream_state_ = false;
  SessionCounters counters_;
  Status keep_alive_status_;
};

}  // namespace wakedb
