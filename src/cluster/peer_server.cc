#include "cluster/peer_server.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "cluster/peer_channel.h"

namespace wakedb {
namespace {

constexpr size_t kMaxHandshakesPerWorker = 1024;
constexpr size_t kMaxRequestSizePerWorker = 256 * kMiB;
// Smaller calls are limited only by their number.
constexpr size_t kMinLargeRequestSize = 32 * kKiB;

// The handlers of these methods charge a request to its database.
bool IsChargedToDatabase(PeerMethod method) {
  return method == PeerMethod::kExecuteProgram || method == PeerMethod::kForwardHranaRequest;
}

void SendResult(PeerConnection& connection, uint64_t stream_number, Result<std::string> result) {
  if (const Status status = ValidatePayloadSize(result ? result->size() : 0); !status) {
    result = MakeError(ErrorCode::kOutcomeUnknown, "response dropped: {}", status.error().message);
  }
  const FrameType type = result ? FrameType::kResponse : FrameType::kError;
  const std::string payload = result ? std::move(*result) : SerializeValue(result.error());
  // This fails only when the connection has ended, which the caller sees too.
  std::ignore = connection.SendFrame({type, stream_number, payload}, kNoDeadline);
}

void ReportHandshakeFailure(const Error& error) {
  static auto& counter = RegisterCounter("wakedb_peer_handshake_failures_total",
                                         "Inbound peer connections that were not admitted.");
  counter.Increment();
  spdlog::log(IsRetryable(error.code) ? spdlog::level::debug : spdlog::level::warn,
              "peer_handshake_failed error={:?}", error.message);
}

struct InboundCall {
  InboundCall(PeerConnection& connection, uint64_t stream_number)
      : chunks(connection, stream_number, MessageStream::kCallWindowSize) {}

  void Cancel() {
    stop_source.request_stop();
    chunks.EndStream();
  }

  MessageStream chunks;
  std::stop_source stop_source;
};

}  // namespace

// One connection's calls in progress. Only its worker uses it.
struct PeerServer::InboundCalls {
  InboundCalls(AuthenticatedSocket socket, Duration liveness_timeout)
      : disconnect_token(socket.socket->GetDisconnectToken()),
        connection(std::move(socket), liveness_timeout) {}

  const std::stop_token disconnect_token;
  PeerConnection connection;
  std::map<uint64_t, InboundCall> streams;
};

PeerServer::PeerServer(const PeerNetworkOptions& options)
    : options_(options), load_by_worker_(GetRuntime().GetWorkerCount()) {}

void PeerServer::ServeSocket(const NodeInfo& local_node, std::unique_ptr<Socket> socket) {
  size_t& handshake_count = load_by_worker_[GetRuntime().GetWorkerIndex()].handshake_count;
  if (handshake_count == kMaxHandshakesPerWorker) {
    return ReportHandshakeFailure({ErrorCode::kOverloaded, "too many concurrent handshakes"});
  }
  ++handshake_count;
  bool is_counted = false;
  auto accepted = AcceptPeer(local_node, std::move(socket), options_,
                             [&](const NodeInfo& peer, ConnectionKind kind) {
                               Status status = AdmitConnection(peer, kind);
                               is_counted = status && kind != ConnectionKind::kChannel;
                               return status;
                             });
  --handshake_count;

  if (!accepted) {
    ReportHandshakeFailure(accepted.error());
  } else if (accepted->kind == ConnectionKind::kChannel) {
    GetChannelHandler()(StartPeerChannel(std::move(*accepted), options_.liveness_timeout));
  } else if (accepted->kind == ConnectionKind::kSystemCalls &&
             accepted->socket->DetachFromWorker()) {
    RunOnWorker(GetRuntime().GetSystemWorkerIndex(), {}, [&] {
      accepted->socket->AttachToWorker();
      ServeCalls(std::move(*accepted));
      return true;
    });
  } else {
    ServeCalls(std::move(*accepted));
  }
  const std::lock_guard lock(mutex_);
  if (is_counted && --call_connection_count_ == 0) connection_ended_.NotifyAll();
}

Status PeerServer::AdmitConnection(const NodeInfo& peer, ConnectionKind kind) {
  if (has_filter_) RETURN_IF_ERROR(filter_.check_connection(peer));
  const std::lock_guard lock(mutex_);
  if (draining_) return MakeError(ErrorCode::kUnavailable, "the node is shutting down");
  if (kind != ConnectionKind::kChannel) {
    ++call_connection_count_;
  } else if (!channel_handler_) {
    return MakeError(ErrorCode::kUnavailable, "the node has no channel handler yet");
  }
  return {};
}

void PeerServer::ServeCalls(AuthenticatedSocket socket) {
  const auto calls = std::make_shared<InboundCalls>(std::move(socket), options_.liveness_timeout);
  std::unique_lock lock(mutex_);
  const auto entry = call_connections_.insert(call_connections_.end(), &calls->connection);
  if (draining_) calls->connection.SendControlFrame({FrameType::kDrain});
  lock.unlock();
  calls->connection.ServeFrames([&](const Frame& frame) { return HandleFrame(calls, frame); },
                                [&] { return draining_ || !calls->streams.empty(); });
  for (auto& [number, call] : calls->streams) call.Cancel();
  lock.lock();
  call_connections_.erase(entry);
}

Status PeerServer::HandleFrame(const std::shared_ptr<InboundCalls>& calls, const Frame& frame) {
  if (frame.type == FrameType::kRequest) {
    // After a pause of this process, the call could overwrite its client's later writes.
    if (calls->disconnect_token.stop_requested())
      return MakeError(ErrorCode::kUnavailable, "closed by the peer");
    if (const Status status = StartCall(calls, frame); !status) {
      static auto& counter = RegisterCounter("wakedb_peer_calls_refused_total",
                                             "Peer calls refused before their handler ran.");
      counter.Increment();
      calls->connection.SendControlFrame(
          {FrameType::kError, frame.stream_number, SerializeValue(status.error())});
    }
    return {};
  }
  const auto entry = calls->streams.find(frame.stream_number);
  if (entry == calls->streams.end()) return {};
  if (frame.type != FrameType::kCancel) return entry->second.chunks.HandleFrame(frame);
  entry->second.Cancel();
  return {};
}

Status PeerServer::StartCall(const std::shared_ptr<InboundCalls>& calls, const Frame& frame) {
  const PeerNetwork::CancellableCallHandler* handler = call_handlers_[frame.method];
  if (handler == nullptr) {
    return MakeError(ErrorCode::kUnavailable, "peer method {} has no handler", frame.method);
  }
  if (has_filter_)
    RETURN_IF_ERROR(filter_.check_call(calls->connection.GetPeer(), PeerMethod{frame.method}));
  WorkerLoad& load = load_by_worker_[GetRuntime().GetWorkerIndex()];
  // An overloaded node still answers membership probes, or its region would take over from it.
  if (frame.method != std::to_underlying(PeerMethod::kMembership) &&
      (load.call_count >= options_.max_calls_per_worker ||
       (load.request_size >= kMaxRequestSizePerWorker &&
        frame.payload.size() >= kMinLargeRequestSize))) {
    return MakeError(ErrorCode::kOverloaded, "the peer is already serving {} calls of {} bytes",
                     load.call_count, load.request_size);
  }
  const auto [entry, is_new] =
      calls->streams.try_emplace(frame.stream_number, calls->connection, frame.stream_number);
  if (!is_new) return MakeError(ErrorCode::kCorrupt, "stream {} is in use", frame.stream_number);
  ++load.call_count;
  load.request_size += frame.payload.size();
  SpawnFiber([calls, entry, handler, &load, method = PeerMethod{frame.method},
              request = std::string(frame.payload)] {
    // After a pause of this process, the call's kCancel can wait behind any amount of input.
    const Status backlog_status =
        method == PeerMethod::kMembership ? Status() : calls->connection.WaitForPauseBacklog();
    const bool is_charged = IsChargedToDatabase(method);
    if (is_charged) load.request_size -= request.size();
    calls->connection.FlushPongs();  // For CallOptions::is_idempotent.
    InboundCall& call = entry->second;
    const ByteSink sink = [&](std::string_view chunk) { return call.chunks.SendMessage(chunk); };
    SendResult(calls->connection, entry->first,
               backlog_status ? (*handler)(request, sink, call.stop_source.get_token())
                              : std::unexpected(backlog_status.error()));
    calls->streams.erase(entry);
    --load.call_count;
    if (!is_charged) load.request_size -= request.size();
  });
  return {};
}

void PeerServer::SetCallHandler(PeerMethod method, PeerNetwork::CancellableCallHandler handler) {
  const std::lock_guard lock(mutex_);
  call_handlers_[std::to_underlying(method)] =
      &call_handler_storage_.emplace_back(std::move(handler));
}

void PeerServer::SetChannelHandler(PeerNetwork::ChannelHandler handler) {
  const std::lock_guard lock(mutex_);
  channel_handler_ = std::move(handler);
}

void PeerServer::SetPeerFilter(PeerNetwork::PeerFilter filter) {
  filter_ = std::move(filter);
  has_filter_ = true;
}

PeerNetwork::ChannelHandler PeerServer::GetChannelHandler() {
  const std::lock_guard lock(mutex_);
  return channel_handler_;
}

// A caller closes its connection only after it has received its last response, so no outcome is
// unknown once all connections have ended.
void PeerServer::DrainCalls(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  draining_ = true;
  for (PeerConnection* connection : call_connections_) {
    connection->SendControlFrame({FrameType::kDrain});
  }
  connection_ended_.WaitUntil(lock, deadline, [&] { return call_connection_count_ == 0; });
}

}  // namespace wakedb
