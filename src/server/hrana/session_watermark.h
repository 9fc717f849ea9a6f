#pragma once

#include "database/api/session.h"
#include "server/freshness_hints.h"

namespace wakedb {

// The newest state that any stream of one WebSocket connection has shown to the client, so that a
// read on another stream does not go backwards.
class SessionWatermark {
 public:
  // Makes `query` include the watermark. Returns the argument for RecordResponse().
  uint64_t RaiseFreshness(QueryRequest& query, bool is_in_transaction) const {
    query.observed_token = token_;
    // On a primary, a cursor's later rows can be newer than the token of its head. A linearizable
    // read covers them.
    if (covered_chunk_count_ < chunk_count_) query.freshness.LowerMaxStaleness(Duration::zero());
    // An open transaction keeps its older snapshot, so its token covers nothing new.
    return is_in_transaction ? covered_chunk_count_ : chunk_count_;
  }

  // Whether `error` shows that the session's state belongs to an earlier database of that name.
  bool IsDatabaseReplaced(const Error& error, std::string_view database_name) const {
    return token_ && IsForeignTokenError(error, *token_, database_name);
  }

  void RecordCursorChunk() { ++chunk_count_; }

  void RecordToken(const CommitToken& token) {
    // The ids differ if the database was deleted and created again.
    if (!MergeToken(token_, token)) token_ = token;
  }

  void RecordResponse(const CommitToken& token, uint64_t covered_chunk_count) {
    RecordToken(token);
    covered_chunk_count_ = std::max(covered_chunk_count_, covered_chunk_count);
  }

 private:
  std::optional<CommitToken> token_;
  uint64_t chunk_count_ = 0;
  // The number of cursor chunks that `token_` is known to cover.
  uint64_t covered_chunk_count_ = 0;
};

}  // namespace wakedb
