#include "server/hrana/websocket_connection.h"

#include <absl/strings/ascii.h>

#include <map>

#include "server/audit_log.h"
#include "server/hrana/keep_alive.h"
#include "server/hrana/request_decoder.h"
#include "server/hrana/result_encoder.h"
#include "server/hrana/session_watermark.h"
#include "server/hrana/websocket_stream.h"
#include "server/json_writer.h"
#include "server/websocket.h"
#include "sql/program_effects.h"

namespace wakedb {
namespace {

constexpr Duration kHelloTimeout = 10s;
// How often an idle connection checks for a drain and for the expiry of its token.
constexpr Duration kPollInterval = 1s;
constexpr Duration kBackpressureTimeout = 1s;
// The memory of a queued request without its text, and of a fiber's stack.
constexpr size_t kRequestBytes = 1 * kKiB;
constexpr size_t kFiberBytes = 24 * kKiB;
// A connection is charged in whole units, which keeps most requests away from the ledger's lock.
constexpr size_t kChargeUnitBytes = 64 * kKiB;
// @libsql/client stores up to 100 texts of under 5,000 characters, and repeats no failed store_sql.
constexpr size_t kDriverSqlCacheBytes = 512 * kKiB;

static_assert(WebSocket::kMessagePadding >= kJsonPadding);

// One fiber receives messages, and each stream with queued requests has a fiber that executes them.
class HranaConnection {
 public:
  HranaConnection(HranaContext& context, HttpExchange& exchange, std::string database_name,
                  const FreshnessHints& default_hints, const UrlOptions& url_options,
                  std::unique_ptr<Socket> socket)
      : context_(context),
        exchange_(exchange),
        database_name_(std::move(database_name)),
        default_hints_(default_hints),
        url_options_(url_options),
        websocket_(std::move(socket), context.options.max_request_bytes) {
    websocket_.SetProgressHandler(GetKeepAliveInterval(context.options),
                                  [this] { HandleTransferProgress(); });
  }

  ~HranaConnection() {
    websocket_.SetProgressHandler({}, nullptr);
    is_closed_ = true;
    stop_source_.request_stop();
    for (const auto& [id, cursor] : cursors_) cursor->close_source.request_stop();
    streams_.clear();
    state_changed_.NotifyAll();
    pause_checked_.NotifyAll();
    stream_tasks_.JoinAll();
  }

  void ReceiveMessages(const std::atomic<bool>& is_draining) {
    const TimePoint hello_deadline = GetTime() + kHelloTimeout;
    while (!is_closed_ && CheckPendingRequestsAfterPause()) {
      if (is_draining && WaitUntilIdle())
        return Close(CloseCode::kGoingAway, "the node is shutting down");
      if (!token_ && GetTime() >= hello_deadline)
        return Close(CloseCode::kPolicyViolation, "timeout before hello");
      if (token_) memory_charge_.SetAmount(GetChargedBytes(), database_name_);
      if (GetTime() >= reauthentication_deadline_) {
        state_changed_.WaitUntil(
            [&] { return pending_count_ == 0 || websocket_.HasUncheckedPause(); },
            GetTime() + context_.options.stream_idle_timeout, disconnect_token_);
        if (pending_count_ > 0 && websocket_.HasUncheckedPause()) continue;
        return Close(CloseCode::kPolicyViolation, "the token has expired or was revoked");
      }
      if (!WaitForReceiveCapacity()) return;
      websocket_.WaitForSendCapacity();
      const Result<std::string> text = websocket_.ReceiveMessage(GetTime() + kPollInterval);
      if (text) {
        // After a pause of this process, the request could overwrite its client's later writes.
        if (!disconnect_token_.stop_requested()) HandleMessage(*text);
      } else if (!text.HasError(ErrorCode::kTimeout)) {
        return;
      } else if (token_ && pending_count_ == 0) {
        if (const auto access = AuthorizeToken(); !access)
          Close(CloseCode::kPolicyViolation, access.error().message);
      }
    }
  }

 private:
  void Close(CloseCode code, std::string_view reason) {
    is_closed_ = true;
    websocket_.Close(code, reason);
  }

  // Lets the streams continue, or returns false if the connection has closed.
  bool CheckPendingRequestsAfterPause() {
    while (pending_count_ > 0 && websocket_.HasUncheckedPause()) {
      if (!websocket_.CheckInputAfterPause()) return false;
    }
    pause_checked_.NotifyAll();
    return true;
  }

  size_t GetChargedBytes(size_t added_bytes = 0) const {
    const size_t size_bytes = added_bytes + streams_.size() * kWebSocketStreamBytes +
                              pending_count_ * kRequestBytes + pending_bytes_ +
                              fiber_charge_.GetAmount() * kFiberBytes + websocket_.GetUnsentBytes();
    return size_bytes / kChargeUnitBytes * kChargeUnitBytes;
  }

  // Refuses no request that frees memory.
  Status ChargeRequest(const WebSocketRequest& pending) {
    const HranaRequest& request = pending.GetRequest();
    if (request.step_count == 0 && request.type != RequestType::kOpenStream) return {};
    Status status =
        memory_charge_.GrowTo(GetChargedBytes(pending.size_bytes + kFiberBytes), database_name_);
    return !status && request.step_count > 0 && IsRollbackOnly(pending.pipeline.program) ? Status()
                                                                                         : status;
  }

  bool HasCapacity(size_t limit_factor = 1) const {
    return pending_count_ < limit_factor * context_.options.max_websocket_requests &&
           pending_bytes_ < limit_factor * context_.options.max_request_bytes;
  }

  // The pending requests may wait for a transaction or cursor whose next message is still unread.
  // After kBackpressureTimeout, messages are therefore read up to twice the limits, and those of
  // other streams are refused. Returns false if the client has disconnected.
  bool WaitForReceiveCapacity() {
    TimePoint deadline = last_capacity_time_ + kBackpressureTimeout;
    while (!state_changed_.WaitUntil([&] { return HasCapacity(); }, deadline, disconnect_token_)) {
      if (disconnect_token_.stop_requested() || !CheckPendingRequestsAfterPause()) return false;
      if (HasCapacity(/*limit_factor=*/2) && NeedsMoreMessages()) return true;
      deadline = GetTime() + kPollInterval;
    }
    return true;
  }

  bool NeedsMoreMessages() const {
    return std::ranges::any_of(streams_, [now = GetTime()](const auto& entry) {
      return entry.second->NeedsMoreMessages(now);
    });
  }

  // Returns whether closing now would interrupt nothing.
  bool WaitUntilIdle() {
    state_changed_.WaitUntil(
        [&] {
          return pending_count_ == 0 || NeedsMoreMessages() || websocket_.HasUncheckedPause();
        },
        kNoDeadline, disconnect_token_);
    return disconnect_token_.stop_requested() || (pending_count_ == 0 && !NeedsMoreMessages());
  }

  Result<DatabaseAccess> AuthorizeToken() {
    Result<DatabaseAccess> access =
        context_.authenticator.AuthorizeDatabase(*token_, database_name_);
    reauthentication_deadline_ =
        access ? kNoDeadline : std::min(reauthentication_deadline_, GetTime() + kHelloTimeout);
    return access;
  }

  // Each stream's next request, or its last response, may be in or behind that transfer.
  void HandleTransferProgress() {
    if (is_closed_ || !token_ || !AuthorizeToken()) return;
    last_progress_time_ = GetTime();
    for (const auto& [id, stream] : streams_) {
      if (stream->is_running || last_progress_time_ >= stream->transaction_expiry_time) continue;
      stream->is_running = true;
      fiber_charge_.SetAmount(fiber_charge_.GetAmount() + 1, database_name_);
      const auto cursor = stream->HasOpenCursor() ? stream->last_cursor : nullptr;
      stream_tasks_.SpawnTask([this, stream, cursor] {
        SetTransactionOpen(*stream, KeepTransactionAlive(*stream->session));
        if (cursor) stream->ApplyRefusal(cursor->refused_effect);
        ExecuteQueue(*stream);
        fiber_charge_.SetAmount(fiber_charge_.GetAmount() - 1);
      });
    }
  }

  void SetTransactionOpen(WebSocketStream& stream, bool is_open) const {
    stream.transaction_expiry_time =
        is_open ? GetTime() + context_.options.idle_transaction_timeout : TimePoint::min();
  }

  void HandleMessage(const std::string& text) {
    Result<ClientMessage> message = DecodeClientMessage(text);
    if (!message) return Close(CloseCode::kProtocolError, message.error().message);
    if (message->is_hello) return HandleHello(message->jwt.value_or(""));
    if (!token_) return Close(CloseCode::kProtocolError, "the first message must be hello");
    WebSocketRequest pending{message->request_id, std::move(message->pipeline), GetTime(),
                             text.size()};
    const Status prepared = PrepareRequest(pending);
    // A reused sql_id is a protocol error: requests pipelined behind it would run the earlier text.
    if (pending.GetRequest().type == RequestType::kStoreSql &&
        prepared.HasError(ErrorCode::kInvalidArgument)) {
      return Close(CloseCode::kProtocolError, prepared.error().message);
    }
    // After an error, a driver would fail that statement for as long as the connection lasts.
    if (pending.GetRequest().type == RequestType::kStoreSql &&
        prepared.HasError(ErrorCode::kOverloaded)) {
      return Close(CloseCode::kTryAgainLater, prepared.error().message);
    }
    ++pending_count_;
    pending_bytes_ += pending.size_bytes;
    const HranaRequest& request = pending.GetRequest();
    // A client assumes that these have succeeded, and they need no access.
    const bool is_closing =
        request.type == RequestType::kCloseStream || request.type == RequestType::kCloseCursor;
    if (!is_closing) pending.refusal = prepared;
    const Status status =
        pending.refusal || request.step_count > 0 ? DispatchRequest(pending) : prepared;
    if (status) return;
    has_refused_stream_ |=
        request.type == RequestType::kOpenStream && status.HasError(ErrorCode::kOverloaded);
    SendError(pending, status.error());
  }

  void HandleHello(std::string token) {
    // As in a header. A token that was read from a file often ends with a newline.
    absl::StripAsciiWhitespace(&token);
    token_ = std::move(token);
    const Result<DatabaseAccess> access = AuthorizeToken();
    if (access) {
      // This node may have missed a revocation. Waiting would add a round trip to a wake.
      if (access->token_issue_time)
        context_.databases.GetRevocations().StartRefresh(database_name_);
      if (const Status charged = exchange_.ChargeConnection(database_name_); !charged)
        return Close(CloseCode::kTryAgainLater, charged.error().message);
      current_work_tag.tenant = MakeTenantId(database_name_);  // For the memory of later messages.
      return websocket_.SendMessage(R"({"type":"hello_ok"})");
    }
    LogAccessDenial(database_name_, *token_, access.error(), exchange_.GetRequest().id);
    std::string message = R"({"type":"hello_error","error":)";
    AppendJsonError(message, access.error());
    websocket_.SendMessage(message + '}');
    context_.metrics.RecordRequest(Endpoint::kWebSocket, GetTime(), std::unexpected(access.error()),
                                   exchange_.GetRequest().id);
    Close(CloseCode::kPolicyViolation, "authentication failed");
  }

  // Stored SQL and the token apply in order of arrival, however long the request then queues.
  Status PrepareRequest(WebSocketRequest& pending) {
    // After a refused close_sql, a request behind the next hello could run the earlier text.
    if (pending.GetRequest().type != RequestType::kCloseSql) {
      ASSIGN_OR_RETURN(pending.access, AuthorizeToken());
    }
    MemoryReservation reservation;
    ASSIGN_OR_RETURN(const size_t sql_bytes,
                     sql_store_.ResolveSqlTexts(pending.pipeline, database_name_, reservation));
    // ChargeRequest() charges the copies to the connection.
    reservation.ReleaseAll();
    pending.size_bytes += sql_bytes;
    ASSIGN_OR_RETURN(pending.freshness, ComputeFreshness(pending.pipeline.program, default_hints_));
    if (HasCapacity()) {
      last_capacity_time_ = pending.start_time;
    } else if (pending.GetRequest().step_count > 0) {
      const auto entry = streams_.find(*pending.GetRequest().stream_id);
      if (entry != streams_.end() && GetTime() >= entry->second->transaction_expiry_time) {
        return MakeError(ErrorCode::kOverloaded,
                         "the connection has {} unanswered requests of {} bytes", pending_count_,
                         pending_bytes_);
      }
    }
    return ChargeRequest(pending);
  }

  // Answers or takes `pending`, unless it fails.
  Status DispatchRequest(WebSocketRequest& pending) {
    const HranaRequest& request = pending.GetRequest();
    switch (request.type) {
      case RequestType::kStoreSql:
      case RequestType::kCloseSql:
        break;
      case RequestType::kOpenStream:
        RETURN_IF_ERROR(OpenStream(*request.stream_id));
        break;
      case RequestType::kCloseCursor:
        if (const auto entry = cursors_.extract(*request.cursor_id)) CloseCursor(*entry.mapped());
        break;
      case RequestType::kFetchCursor:
        return QueueFetch(pending);
      case RequestType::kCloseStream:
        // A client also closes a stream that failed to open.
        if (!streams_.contains(*request.stream_id)) break;
        [[fallthrough]];
      default:
        return QueueOnStream(pending);
    }
    SendResponse(pending, ResponseEncoder(), nullptr);
    return {};
  }

  Status OpenStream(int32_t stream_id) {
    if (streams_.contains(stream_id)) {
      return MakeError(ErrorCode::kInvalidArgument, "stream_id {} is already in use", stream_id);
    }
    if (streams_.size() >= context_.options.max_websocket_streams) {
      return MakeError(ErrorCode::kLimitExceeded,
                       "the connection has max_websocket_streams={} open streams", streams_.size());
    }
    RETURN_IF_ERROR(stream_charge_.GrowTo(streams_.size() + 1, database_name_));
    streams_.emplace(stream_id, std::make_shared<WebSocketStream>()).first->second->session =
        context_.databases.OpenSession(database_name_);
    return {};
  }

  Status QueueOnStream(WebSocketRequest& pending) {
    const HranaRequest& request = pending.GetRequest();
    const auto entry = streams_.find(*request.stream_id);
    if (entry == streams_.end()) {
      RETURN_IF_ERROR(pending.refusal);
      if (has_refused_stream_) {
        return MakeError(
            ErrorCode::kOverloaded,
            "stream_id {} is not open, and an overload has refused an open_stream request",
            *request.stream_id);
      }
      return MakeError(ErrorCode::kInvalidArgument, "stream_id {} is not open", *request.stream_id);
    }
    const std::shared_ptr<WebSocketStream> stream = entry->second;
    std::shared_ptr<WebSocketCursor> cursor;
    if (request.type == RequestType::kCloseStream) {
      streams_.erase(entry);
      stream_charge_.SetAmount(streams_.size());
      if (stream->HasOpenCursor()) {
        CloseCursor(*stream->last_cursor);
        std::erase_if(cursors_, [](const auto& item) { return item.second->is_closed; });
      }
    } else if (stream->HasOpenCursor()) {
      // The client may await this error before it fetches, so it cannot wait for the cursor.
      stream->ApplyRefusalAfterCursor(pending.GetRefusalEffect());
      return MakeError(ErrorCode::kInvalidArgument, "stream_id {} has an open cursor",
                       *request.stream_id);
    } else if (request.type == RequestType::kOpenCursor && pending.refusal) {
      if (cursors_.contains(*request.cursor_id)) {
        pending.refusal = MakeError(ErrorCode::kInvalidArgument, "cursor_id {} is already in use",
                                    *request.cursor_id);
      } else {
        stream->last_cursor = cursors_[*request.cursor_id] = cursor =
            std::make_shared<WebSocketCursor>();
      }
    }
    stream->queue.emplace_back(std::move(pending), std::move(cursor));
    if (!std::exchange(stream->is_running, true)) StartQueue(stream);
    return {};
  }

  // The queue of `stream` has one request.
  void StartQueue(const std::shared_ptr<WebSocketStream>& stream) {
    auto& [pending, cursor] = stream->queue.front();
    if (!pending.refusal || (!cursor && pending.GetRequest().step_count == 0))
      return ExecuteQueue(*stream);
    const uint64_t fiber_count = fiber_charge_.GetAmount() + 1;
    if (GetTime() < stream->transaction_expiry_time) {
      // The other fibers may be waiting for this transaction.
      fiber_charge_.SetAmount(fiber_count, database_name_);
    } else if (pending.refusal = fiber_charge_.GrowTo(fiber_count, database_name_);
               !pending.refusal) {
      if (cursor) {
        cursors_.erase(*pending.GetRequest().cursor_id);
        stream->last_cursor.reset();
      }
      return ExecuteQueue(*stream);
    }
    stream_tasks_.SpawnTask([this, stream] {
      ExecuteQueue(*stream);
      fiber_charge_.SetAmount(fiber_charge_.GetAmount() - 1);
    });
  }

  void ExecuteQueue(WebSocketStream& stream) {
    while (!stream.queue.empty() && !is_closed_) {
      websocket_.WaitForSendCapacity();
      auto [pending, cursor] = std::move(stream.queue.front());
      stream.queue.pop_front();
      // The receiving fiber, which makes the check, runs no such request.
      if (pending.refusal && pending.GetRequest().step_count > 0 &&
          websocket_.HasUncheckedPause()) {
        state_changed_.NotifyAll();
        pause_checked_.WaitUntil([&] { return is_closed_ || !websocket_.HasUncheckedPause(); });
        if (is_closed_) break;
      }
      if (!pending.refusal) {
        stream.ApplyRefusal(pending.GetRefusalEffect());
        SendError(pending, pending.refusal.error());
      } else if (cursor) {
        SendResponse(pending, ResponseEncoder(), nullptr);
        ExecuteCursor(stream, pending, *cursor);
      } else if (const Status status = ExecuteRequest(stream, pending); !status) {
        SendError(pending, status.error());
      }
    }
    stream.is_running = false;
  }

  Status ExecuteRequest(WebSocketStream& stream, WebSocketRequest& pending) {
    const HranaRequest& request = pending.GetRequest();
    ResponseEncoder encoder;
    encoder.SetExtendedErrorCodes(url_options_.has_extended_error_codes);
    if (request.type == RequestType::kCloseStream) stream.session.reset();
    if (request.step_count == 0) {
      SendResponse(pending, std::move(encoder), nullptr);
      return {};
    }
    ASSIGN_OR_RETURN(QueryResponse response,
                     ExecuteProgram(stream, pending, nullptr, stop_source_));
    if (Status status =
            encoder.EncodeResults(std::move(response.results), pending.pipeline.program);
        !status) {
      stream.ApplyRefusal(pending.GetRefusalEffect());
      return status;
    }
    SendResponse(pending, std::move(encoder), &response);
    return {};
  }

  Result<QueryResponse> ExecuteProgram(WebSocketStream& stream, WebSocketRequest& pending,
                                       const ResultSink* sink,
                                       const std::stop_source& stop_source) {
    // On the request's arrival, the stream's transaction state was not known yet.
    const Program& program = pending.pipeline.program;
    if (const Duration bound =
            url_options_.GetDefaultStaleness(pending.access, *stream.session, program);
        bound > Duration::zero()) {
      ASSIGN_OR_RETURN(pending.freshness,
                       ComputeFreshness(program, default_hints_, /*ignores_probes=*/false, bound));
    }
    QueryRequest query{.program = std::move(pending.pipeline.program),
                       .freshness = pending.freshness,
                       .stop_token = stop_source.get_token(),
                       .request_id = exchange_.GetRequest().id};
    const bool was_in_transaction = stream.session->IsInTransaction();
    const uint64_t covered_chunk_count = watermark_.RaiseFreshness(query, was_in_transaction);
    pending.access.RestrictQuery(query);
    Result<QueryResponse> response = stream.session->ExecuteQuery(query, sink);
    pending.pipeline.program = std::move(query.program);
    // No later request of this session can succeed, and a driver reconnects only after a close.
    if (!response && watermark_.IsDatabaseReplaced(response.error(), database_name_))
      Close(CloseCode::kGoingAway, "the database was deleted and its name was reused");
    SetTransactionOpen(stream, response && response->is_in_transaction);
    if (!response) return response;
    if (response->HasToken()) watermark_.RecordResponse(response->token, covered_chunk_count);
    // A BEGIN can also fail with an SQL error.
    if (!response->is_in_transaction &&
        AnalyzeEffects(pending.pipeline.program, was_in_transaction).leaves_transaction_open &&
        MayHaveFailedStep(response->results))
      stream.ApplyRefusal(RefusalEffect::kAbort);
    return response;
  }

  void ExecuteCursor(WebSocketStream& stream, WebSocketRequest& pending, WebSocketCursor& cursor) {
    // Stopping any other program would leave a batch half executed or lose the session's state.
    const bool is_cancellable = stream.session->RunsAsStatelessRead(pending.pipeline.program);
    const bool may_hold_lock =
        stream.session->IsInTransaction() || !IsStatelessRead(pending.pipeline.program);
    const Duration fetch_timeout =
        std::min(context_.options.stream_idle_timeout,
                 may_hold_lock ? context_.options.idle_transaction_timeout : Duration::max());
    // Fetches take from `cursor.entries` while the encoder yields.
    std::string new_entries;
    CursorEncoder encoder(new_entries);
    encoder.SetExtendedErrorCodes(url_options_.has_extended_error_codes);
    const auto encode_last_events = [&](std::string_view events) -> Status {
      if (cursor.is_closed) return {};
      Status status = ReserveResponseMemory(
          cursor.reservation, GetAppendBytes(cursor.entries, events), pending.pipeline.program);
      if (status) return encoder.EncodeEvents(events);
      stream.ApplyRefusal(pending.GetRefusalEffect());
      return status;
    };
    const auto write_events = [&](std::string_view events) -> Status {
      if (is_closed_ || (cursor.is_closed && is_cancellable)) {
        return MakeError(ErrorCode::kStreamExpired, "the cursor was closed");
      }
      if (cursor.is_closed) return {};
      watermark_.RecordCursorChunk();
      RETURN_IF_ERROR(cursor.reservation.GrowTo(GetAppendBytes(cursor.entries, events)));
      RETURN_IF_ERROR(encoder.EncodeEvents(events));
      PublishEntries(cursor, new_entries);
      websocket_.WaitForSendCapacity();
      while (!cursor.entries.empty() && !is_closed_) {
        const auto is_fetched = [&, size = cursor.entries.size()] {
          return cursor.entries.size() < size || is_closed_;
        };
        const TimePoint start_time = GetTime();
        if (state_changed_.WaitUntil(is_fetched, start_time + fetch_timeout) ||
            last_progress_time_ > start_time) {
          continue;
        }
        return MakeError(ErrorCode::kStreamExpired, "the cursor was not fetched for {} s",
                         ToSeconds(fetch_timeout));
      }
      return {};
    };
    const ResultSink sink{write_events, [&](const QueryResponse& head) {
                            watermark_.RecordToken(head.token);
                            return Status();
                          }};
    Result<QueryResponse> response =
        ExecuteProgram(stream, pending, &sink, is_cancellable ? cursor.close_source : stop_source_);
    const Status status = response ? encode_last_events(std::exchange(response->results, {}))
                                   : std::unexpected(response.error());
    if (status) {
      cursor.response = std::move(*response);
    } else {
      encoder.EncodeError(status.error());
    }
    stream.ApplyRefusal(cursor.refused_effect);
    cursor.is_finished = true;
    PublishEntries(cursor, new_entries);
  }

  void PublishEntries(WebSocketCursor& cursor, std::string& new_entries) {
    cursor.AppendEntries(new_entries);
    AnswerFetches(cursor);
  }

  Status QueueFetch(WebSocketRequest& pending) {
    const int32_t cursor_id = *pending.GetRequest().cursor_id;
    const auto entry = cursors_.find(cursor_id);
    if (entry == cursors_.end())
      return MakeError(ErrorCode::kInvalidArgument, "cursor_id {} is not open", cursor_id);
    entry->second->fetches.push_back(std::move(pending));
    AnswerFetches(*entry->second);
    return {};
  }

  void CloseCursor(WebSocketCursor& cursor) {
    cursor.Close();
    // These must not report "done", which would pass a truncated result off as complete.
    for (const WebSocketRequest& fetch : std::exchange(cursor.fetches, {})) {
      SendError(fetch, {ErrorCode::kStreamExpired, "the cursor was closed"});
    }
    state_changed_.NotifyAll();
  }

  void AnswerFetches(WebSocketCursor& cursor) {
    for (; !cursor.fetches.empty() && (cursor.is_finished || !cursor.entries.empty());
         cursor.fetches.pop_front()) {
      const WebSocketRequest& fetch = cursor.fetches.front();
      FinishRequest(fetch, cursor.TakeFetchResponse(*fetch.GetRequest().max_count), {});
    }
  }

  void SendResponse(const WebSocketRequest& pending, ResponseEncoder&& encoder,
                    const QueryResponse* response) {
    std::string message = encoder.BuildMessage([&](std::string& output) {
      if (const auto error = encoder.FindError(pending.GetRequest())) {
        output += R"({"type":"response_error","error":)";
        output += *error;
      } else {
        output += R"({"type":"response_ok","response":)";
        encoder.AppendResponse(output, pending.GetRequest());
      }
    });
    if (response != nullptr) AppendTokenFields(message, *response);
    FinishRequest(pending, std::move(message), {});
  }

  void SendError(const WebSocketRequest& pending, const Error& error) {
    std::string message = R"({"type":"response_error","error":)";
    AppendJsonError(message, error);
    FinishRequest(pending, std::move(message), std::unexpected(error));
  }

  // `message` is a JSON object that lacks its request id and closing brace.
  void FinishRequest(const WebSocketRequest& pending, std::string message, const Status& status) {
    message += R"(,"request_id":)";
    AppendJsonInteger(message, pending.request_id);
    message += '}';
    websocket_.SendMessage(std::move(message));
    context_.metrics.RecordRequest(Endpoint::kWebSocket, pending.start_time, status,
                                   exchange_.GetRequest().id);
    --pending_count_;
    pending_bytes_ -= pending.size_bytes;
    memory_charge_.SetAmount(GetChargedBytes(), database_name_);
    state_changed_.NotifyAll();
  }

  HranaContext& context_;
  HttpExchange& exchange_;
  const std::string database_name_;
  const FreshnessHints default_hints_;
  const UrlOptions url_options_;
  WebSocket websocket_;
  const std::stop_token disconnect_token_ = websocket_.GetDisconnectToken();
  // Cancels the running requests when the connection ends.
  std::stop_source stop_source_;
  // Absent before the first hello.
  std::optional<std::string> token_;
  // Refused requests must not keep the connection and its stored SQL charged to the database.
  TimePoint reauthentication_deadline_ = kNoDeadline;
  SqlStore sql_store_{kDriverSqlCacheBytes};
  SessionWatermark watermark_;
  std::map<int32_t, std::shared_ptr<WebSocketStream>> streams_;
  // An open_stream got kOverloaded. Recording each such id would need unbounded memory.
  bool has_refused_stream_ = false;
  std::map<int32_t, std::shared_ptr<WebSocketCursor>> cursors_;
  // The arrival of the latest request within the limits on pending requests.
  TimePoint last_capacity_time_ = GetTime();
  // When a slow transfer last made progress.
  TimePoint last_progress_time_ = TimePoint::min();
  size_t pending_count_ = 0;
  size_t pending_bytes_ = 0;
  ResourceCharge memory_charge_{Resource::kMemory};
  ResourceCharge stream_charge_{Resource::kStreams};
  ResourceCharge fiber_charge_{Resource::kRequestFibers};
  bool is_closed_ = false;
  WorkerCondition state_changed_;
  WorkerCondition pause_checked_;
  TaskGroup stream_tasks_;
};

}  // namespace

void ServeHranaConnection(HranaContext& context, HttpExchange& exchange, std::string database_name,
                          const FreshnessHints& default_hints, const UrlOptions& url_options,
                          std::unique_ptr<Socket> socket, const std::atomic<bool>& is_draining) {
  HranaConnection(context, exchange, std::move(database_name), default_hints, url_options,
                  std::move(socket))
      .ReceiveMessages(is_draining);
}

}  // namespace wakedb
