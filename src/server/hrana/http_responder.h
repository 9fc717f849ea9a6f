#pragma once

#include "http/server.h"
#include "server/hrana/result_encoder.h"
#include "server/hrana/stream_table.h"

namespace wakedb {

// Executes the program of one HTTP request and writes its response. The two phases let the caller
// release the stream before the client sees the end of the response.
class HttpResponder {
 public:
  HttpResponder(HttpExchange& exchange, HttpStream& stream)
      : exchange_(exchange), stream_(stream) {}

  // `next_baton` is absent if the stream ends with this request.
  Status ExecutePipeline(QueryRequest& query, std::span<const HranaRequest> requests,
                         const std::optional<std::string>& next_baton);
  // Starts sending the response if the results exceed one chunk.
  Status ExecuteCursor(QueryRequest& query, const std::optional<std::string>& next_baton);

  // Sends the rest of the response. If `status` is an error and nothing has been sent, returns it
  // instead.
  Status FinishResponse(Status status);

 private:
  Status SendCursorEntries();
  Status ExecuteProgram(const QueryRequest& query, const ResultSink* sink);
  // Returns `send(headers)`.
  template <typename Send>
  auto CallWithHeaders(Send send) const;

  HttpExchange& exchange_;
  // FinishResponse() does not use it.
  HttpStream& stream_;
  // What the headers describe.
  std::optional<QueryResponse> response_;
  // The part that has not been sent.
  std::string body_;
  MemoryReservation body_reservation_;
  bool is_streaming_ = false;
};

}  // namespace wakedb
