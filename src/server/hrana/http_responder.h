#pragma once

#include "http/server.h"
#include "server/hrana/result_encoder.h"

namespace wakedb {

// Executes the program of one HTTP request and writes its response. The two phases let the caller
// release the stream before the client sees the end of the response.
class HttpResponder {
 public:
  explicit HttpResponder(HttpExchange& exchange) : exchange_(exchange) {}

  // `next_baton` is absent if the stream ends with this request.
  Status ExecutePipeline(Session& session, const QueryRequest& query,
                         std::span<const HranaRequest> requests,
                         const std::optional<std::string>& next_baton);
  // Starts sending the response if the results exceed one chunk.
  Status ExecuteCursor(Session& session, const QueryRequest& query,
                       const std::optional<std::string>& next_baton);

  // Sends the rest of the response. If `status` is an error and nothing has been sent, returns it
  // instead.
  Status FinishResponse(Status status);

 private:
  Status SendCursorEntries();
  void SendWholeResponse();

  HttpExchange& exchange_;
  // Absent if no statement ran.
  std::optional<QueryResponse> response_;
  // The part that has not been sent.
  std::string body_;
  bool is_streaming_ = false;
};

}  // namespace wakedb
