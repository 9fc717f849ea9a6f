#pragma once

#include "http/server.h"
#include "server/hrana/driver_guards.h"
#include "server/hrana/failure_policy.h"
#include "server/hrana/result_encoder.h"
#include "server/hrana/stream_table.h"
#include "sql/program_effects.h"

namespace wakedb {

// Whether the request is from the libsql driver, which keeps its baton after any error.
inline bool IsFromLibsql(const HttpRequestHead& head) {
  return FindHeader(head.headers, "x-libsql-client-version").has_value();
}

// Executes the program of one HTTP request and writes its response. The two phases let the caller
// release the stream before the client sees the end of the response.
class HttpResponder {
 public:
  // Returns the handle of a stream that has the checkpoint. It has no baton if `is_closed`.
  using HandleFactory = absl::FunctionRef<StreamHandle(SessionCheckpoint, bool is_closed)>;

  HttpResponder(HttpExchange& exchange, HttpStream& stream)
      : exchange_(exchange), stream_(stream) {}

  // Calls SqlStore::ResolveSqlTexts() on the stream's store, and holds the reservation.
  Status ResolveSqlTexts(Pipeline& pipeline, std::string_view database_name);
  void SetExtendedErrorCodes(bool is_enabled) { has_extended_error_codes_ = is_enabled; }
  // The SQL error of an execute request gets status 400.
  Status ExecuteVersion1Request(QueryRequest& query, const HranaRequest& request);
  Status ExecutePipeline(QueryRequest& query, std::span<const HranaRequest> requests,
                         std::span<const StepRefusal> refusals, HandleFactory create_handle);
  // Starts sending the response if the results exceed one chunk. Rolls back a write transaction if
  // that makes no progress for `idle_timeout`.
  Status ExecuteCursor(QueryRequest& query, HandleFactory create_handle, Duration idle_timeout);

  // These replace the response, of which nothing must have been sent, by one with status 200.
  // The first reports `error` as the result of each request, or as the entries of a cursor. Only a
  // client that follows its URL gets `state` from a get_autocommit that comes after that error.
  void SetErrorResults(const Error& error, const HranaHttpRequest& request, StreamState state,
                       const StreamHandle& handle);
  Status SetResults(QueryResponse response, const HranaHttpRequest& request,
                    const StreamHandle& handle);

  uint64_t GetRequestId() const { return exchange_.GetRequest().id; }
  bool HasSentBaton() const { return is_streaming_; }
  // Of the body so far, whether or not it has been sent.
  size_t GetBodyBytes() const { return sent_bytes_ + body_.size(); }
  // Whether the stream continues although its pipeline ended with a close request.
  bool HasRefusedClose() const { return has_refused_close_; }

  // Sends the rest of the response. If `status` is an error and nothing has been sent, returns it
  // instead.
  Status FinishResponse(Status status);

 private:
  // Returns whether the close request has rolled a transaction back.
  bool CheckCloseRequest(std::span<const HranaRequest> requests, bool was_in_transaction);
  void PrependBatonLine(const StreamHandle& handle);
  Status CheckWithheldBody() const;
  void AppendFinalToken();
  Status BeginCursorResponse(const StreamHandle& handle);
  Status SendCursorEntries();
  // Runs SendCursorEntries() in `writer`, and returns whether it succeeded. Fails if the stream's
  // `rollback_token` is stopped first, or after `idle_timeout` without progress. `body_` is then in
  // use until `writer` is joined.
  Result<bool> SendEntriesUntilRollback(TaskGroup& writer, std::optional<Duration> idle_timeout);
  void RecordWrites(const ProgramEffects& effects, bool was_in_transaction);
  Status EncodePipelineResults(const Program& program);
  Status ExecuteProgram(const QueryRequest& query, const ResultSink* sink);
  void RecordResponse();
  // Returns `send(headers)`.
  template <typename Send>
  auto CallWithHeaders(Send send) const;

  HttpExchange& exchange_;
  // FinishResponse() does not use it.
  HttpStream& stream_;
  // For the stored SQL that is copied into the program.
  MemoryReservation sql_reservation_;
  size_t expanded_sql_bytes_ = 0;
  // What the headers describe.
  std::optional<QueryResponse> response_;
  // The part that has not been sent.
  std::string body_;
  size_t sent_bytes_ = 0;
  // These hold the memory of `body_`, for a pipeline and for a cursor.
  ResponseEncoder pipeline_encoder_;
  MemoryReservation body_reservation_{kExemptResponseBytes};
  int http_status_ = 200;
  bool has_extended_error_codes_ = false;
  bool is_streaming_ = false;
  bool has_idle_cursor_ = false;
  bool has_refused_close_ = false;
};

}  // namespace wakedb
