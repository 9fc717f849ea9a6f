#pragma once

// The state of the requests, cursors and streams of a Hrana WebSocket connection.

#include <deque>
#include <stop_token>

#include "server/authenticator.h"
#include "server/hrana/context.h"
#include "server/hrana/request.h"

namespace wakedb {

// The memory of an idle stream.
inline constexpr size_t kWebSocketStreamBytes = 2 * kKiB;

// What a refused request does to its stream, so that those pipelined behind it neither autocommit
// nor commit an incomplete transaction.
enum class RefusalEffect : uint8_t { kNone, kAbortIfInTransaction, kAbort };

// A request that has not been answered.
struct WebSocketRequest {
  int32_t request_id = 0;
  Pipeline pipeline;
  TimePoint start_time;
  size_t size_bytes = 0;
  DatabaseAccess access;
  Freshness freshness;
  // An error that was found on arrival. It is reported in the order of the request's stream.
  Status refusal;

  const HranaRequest& GetRequest() const { return pipeline.requests.front(); }
  RefusalEffect GetRefusalEffect() const {
    return pipeline.IsKnownStatelessRead() ? RefusalEffect::kAbortIfInTransaction
                                           : RefusalEffect::kAbort;
  }
};

struct WebSocketCursor {
  // Lines of CursorEncoder that the client has not fetched.
  std::string entries;
  MemoryReservation reservation{/*exempt_bytes=*/kWebSocketStreamBytes};
  std::deque<WebSocketRequest> fetches;
  // Set when the program has succeeded.
  std::optional<QueryResponse> response;
  bool is_finished = false;
  bool is_closed = false;
  // Of the requests that its stream refused while it was open. Applied when it has finished.
  RefusalEffect refused_effect = RefusalEffect::kNone;
  // Stopped when the cursor or its connection is closed.
  std::stop_source close_source;

  // Leaves `new_entries` empty. A closed cursor discards them.
  void AppendEntries(std::string& new_entries);
  // Removes up to `max_count` entries. Returns the response to fetch_cursor, without its request id
  // and closing brace.
  std::string TakeFetchResponse(uint32_t max_count);
  // The caller answers `fetches`.
  void Close();
};

struct WebSocketStream {
  std::unique_ptr<Session> session;
  // Each request, with its cursor if it opens one.
  std::deque<std::pair<WebSocketRequest, std::shared_ptr<WebSocketCursor>>> queue;
  std::shared_ptr<WebSocketCursor> last_cursor;
  bool is_running = false;
  // When the primary rolls back the open transaction, if there is one.
  TimePoint transaction_expiry_time = TimePoint::min();

  bool HasOpenCursor() const { return last_cursor && !last_cursor->is_closed; }
  // Whether it has a transaction or a cursor that only a message from the client can finish.
  bool NeedsMoreMessages(TimePoint now) const;

  void ApplyRefusal(RefusalEffect effect);
  // Applies `effect` once the open cursor has finished.
  void ApplyRefusalAfterCursor(RefusalEffect effect);
};

}  // namespace wakedb
