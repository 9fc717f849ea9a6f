#pragma once

// How an HTTP request is answered after it has failed. An error status has no baton or URL, so a
// driver that needs a new one gets its error in a response with status 200. All functions are pure.

#include "database/api/session.h"
#include "server/freshness_hints.h"
#include "server/hrana/request.h"
#include "server/hrana/stream_url.h"

namespace wakedb {

// The length of the pipelines of @tursodatabase/serverless that have a statement.
inline constexpr size_t kServerlessRequestCount = 2;

struct HranaHttpRequest {
  // Whether the client is known to use the `base_url` of this request's response.
  bool FollowsUrl() const { return !url.prefix.empty() && !url.encoded_checkpoint.empty(); }

  std::string_view database_name;
  StreamUrl url;
  bool is_cursor = false;
  bool is_version_1 = false;
  bool is_version_3 = false;
  // The client keeps its baton after a status other than 200.
  bool keeps_baton = false;
  // It has the header Wakedb-Client: its reads follow all of its commits, on whichever stream.
  bool keeps_commit_tokens = false;
  FreshnessHints hints;
  // If not `is_decoded`, it has at most its baton.
  Pipeline pipeline;
  bool is_decoded = false;
  size_t body_bytes = 0;
  // Of the body, which includes the baton. Absent without a baton that names one request.
  std::optional<RequestKey> key;
  // From the baton, or else from the URL.
  SessionCheckpoint checkpoint;
  // The client needs another baton, because it has not received the response to this one.
  bool has_lost_response = false;
};

// Whether `error` is sent with status 200 and a new baton.
bool ReportsInResults(const HranaHttpRequest& request, const Error& error);

// Whether the request is a ROLLBACK that succeeds despite `error`.
bool CanRollBackWithoutStream(const HranaHttpRequest& request, const Error& error);

// If the checkpoint in the client's URL would make its later requests fail too, returns the one
// that replaces it. `error` is then sent with status 200, and the baton of a new stream.
std::optional<SessionCheckpoint> FindReplacementCheckpoint(const HranaHttpRequest& request,
                                                           const Error& error);

}  // namespace wakedb
