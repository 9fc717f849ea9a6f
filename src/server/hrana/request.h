#pragma once

// Decoded Hrana requests, shared by HTTP and WebSocket.

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "sql/program.h"

namespace wakedb {

enum class RequestType : uint8_t {
  kExecute,
  kClose,
  kBatch,
  kSequence,
  kDescribe,
  kGetAutocommit,
  kStoreSql,
  kCloseSql,
  // WebSocket only.
  kOpenStream,
  kCloseStream,
  kOpenCursor,
  kFetchCursor,
  kCloseCursor,
};

// The "type" of a request and of its response, indexed by RequestType.
inline constexpr std::string_view kRequestTypeNames[] = {
    "execute",        "close",        "batch",       "sequence",    "describe",
    "get_autocommit", "store_sql",    "close_sql",   "open_stream", "close_stream",
    "open_cursor",    "fetch_cursor", "close_cursor"};

// A step whose SQL text is stored on the server.
struct SqlReference {
  uint32_t step_index = 0;
  int32_t sql_id = 0;
};

// The decoder guarantees that the fields that `type` requires are present.
struct HranaRequest {
  RequestType type = RequestType::kExecute;
  // Its steps in the pipeline's program.
  uint32_t first_step_index = 0;
  uint32_t step_count = 0;
  std::vector<SqlReference> sql_references;

  std::optional<std::string> sql;
  std::optional<int32_t> sql_id;
  std::optional<int32_t> stream_id;
  std::optional<int32_t> cursor_id;
  std::optional<uint32_t> max_count;
};

// Requests whose statements form one program.
struct Pipeline {
  std::optional<std::string> baton;
  std::vector<HranaRequest> requests;
  Program program;

  bool UsesStoredSql() const {
    return std::ranges::any_of(requests, [](const HranaRequest& request) {
      return !request.sql_references.empty() || request.type == RequestType::kStoreSql;
    });
  }

  // Valid before stored SQL is resolved.
  bool IsKnownStatelessRead() const { return !UsesStoredSql() && IsStatelessRead(program); }

  bool EndsWithClose() const {
    return !requests.empty() && requests.back().type == RequestType::kClose;
  }
};

// A client's WebSocket message: a hello with `jwt`, or else a pipeline of one request.
struct ClientMessage {
  bool is_hello = false;
  std::optional<std::string> jwt;
  int32_t request_id = 0;
  Pipeline pipeline;
};

}  // namespace wakedb
