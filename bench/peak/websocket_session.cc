#include "bench/peak/websocket_session.h"

#include <charconv>

namespace wakedb::bench {
namespace {

// The id of the requests that open and close streams. A failed opening also fails the execution.
constexpr int32_t kIgnoredRequestId = 0;

// Returns the text between the last `prefix` in `message` and the next quote.
std::string_view FindField(std::string_view message, std::string_view prefix) {
  const size_t offset = message.rfind(prefix);
  if (offset == std::string_view::npos) return {};
  message.remove_prefix(offset + prefix.size());
  return message.substr(0, message.find('"'));
}

ErrorCode ParseErrorCode(std::string_view code) {
  if (code == "OVERLOADED" || code == "UNAVAILABLE" || code == "TIMEOUT" || code == "FENCED")
    return ErrorCode::kOverloaded;
  return code == "OUTCOME_UNKNOWN" ? ErrorCode::kOutcomeUnknown : ErrorCode::kInternal;
}

}  // namespace

Result<std::string> WebSocketSession::SendRequest(std::string_view fields, TimePoint deadline,
                                                  Outcome& outcome) {
  const int32_t request_id = ++last_request_id_;
  Future<std::string>& response = responses_[request_id];
  const Status sent = SendMessages(request_id, fields, deadline);
  std::string* const received = sent ? response.WaitForValue(deadline) : nullptr;
  const std::string message = received != nullptr ? std::move(*received) : "";
  responses_.erase(request_id);
  if (!sent) return std::unexpected(sent.error());
  if (message.empty())
    return MakeError(ErrorCode::kOutcomeUnknown, "no WebSocket response from {}", node_.GetUrl());
  if (message.starts_with(R"({"type":"response_error")"))
    return MakeError(ParseErrorCode(FindField(message, R"("code":")")), "{:.500}", message);
  outcome.token =
      CommitToken::ParseText(FindField(message, R"("commit_token":")")).value_or(CommitToken());
  outcome.is_replica = FindField(message, R"("served_by":")").ends_with("role=replica");
  return R"({"results":[)" + message + "]}";
}

Status WebSocketSession::SendMessages(int32_t request_id, std::string_view fields,
                                      TimePoint deadline) {
  const std::lock_guard lock(send_mutex_);
  if (is_closed_)
    return MakeError(ErrorCode::kUnavailable, "the WebSocket to {} is closed", node_.GetUrl());
  if (!client_) {
    auto client = WebSocketClient::ConnectToDatabase(node_, database_, token_, deadline);
    if (!client) {
      Close();
      return std::unexpected(client.error());
    }
    client_ = std::move(*client);
    receiver_.SpawnTask([this] { ReceiveResponses(); });
  }
  const Status status = client_->SendMessages(
      {FormatStreamRequest(kIgnoredRequestId, request_id, R"("type":"open_stream")"),
       FormatStreamRequest(request_id, request_id, fields),
       FormatStreamRequest(kIgnoredRequestId, request_id, R"("type":"close_stream")")},
      deadline);
  // The request may have been sent, so it ends like one that gets no response.
  if (!status) Close();
  return {};
}

void WebSocketSession::ReceiveResponses() {
  while (Result<std::string> message = client_->ReceiveMessage(kNoDeadline)) {
    const std::string_view id_text = FindField(*message, R"("request_id":)");
    int32_t request_id = kIgnoredRequestId;
    std::from_chars(id_text.begin(), id_text.end(), request_id);
    if (const auto entry = responses_.find(request_id); entry != responses_.end())
      entry->second.SetValue(std::move(*message));
  }
  Close();
}

void WebSocketSession::Close() {
  if (std::exchange(is_closed_, true)) return;
  if (client_) client_->Close();
  for (auto& [request_id, response] : responses_) response.SetValue("");
}

}  // namespace wakedb::bench
