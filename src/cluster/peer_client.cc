#include "cluster/peer_client.h"

#include <spdlog/spdlog.h>

#include "base/error_effect.h"
#include "base/metrics.h"
#include "cluster/message_stream.h"

namespace wakedb {
namespace {

constexpr Duration kReconnectDelay = 100ms;
// The listener of an exiting process can outlast its connections, and reset the first attempt.
constexpr Duration kFirstReconnectDelay = 5ms;
// Reconnection stops when no call has asked for the peer for this long.
constexpr Duration kReconnectTimeout = 5s;
// Bounds the cost of the pings that precede idempotent calls (journal/read-retries.md).
constexpr Duration kMinCallPingInterval = 5ms;

// One connection's calls in progress. Only its worker uses it.
class OutboundCalls {
 public:
  OutboundCalls(AuthenticatedSocket socket, Duration liveness_timeout)
      : connection_(std::move(socket), liveness_timeout) {}

  Error ServeResponses() {
    Error cause = connection_.ServeFrames([&](const Frame& frame) { return HandleFrame(frame); },
                                          [&] { return !calls_.empty(); });
    while (!calls_.empty()) {
      const auto [number, call] = *calls_.begin();
      const bool was_peer_silent = call->ping_offset == connection_.GetReceivedByteCount();
      const ErrorCode code = was_peer_silent ? ErrorCode::kUnavailable : ErrorCode::kOutcomeUnknown;
      FinishCall(number, MakeError(code, "{}", cause.message));
    }
    return cause;
  }

  Result<std::string> CallPeer(PeerMethod method, std::string_view request, TimePoint deadline,
                               const ByteSink* chunk_sink, const CallOptions& options) {
    const std::string& node_id = connection_.GetPeer().id;
    if (draining_) return MakeError(ErrorCode::kUnavailable, "node {} is shutting down", node_id);
    if (connection_.GetPeer().GetFormatLevel() < options.format_level) {
      return MakeError(ErrorCode::kUnavailable, "node {} was rolled back below format level {}",
                       node_id, std::to_underlying(options.format_level));
    }
    if (GetTime() >= deadline) {
      return MakeError(ErrorCode::kUnavailable, "deadline passed before calling node {}", node_id);
    }
    const uint64_t number = next_stream_number_++;
    const auto ping_offset = options.is_idempotent ? std::optional(SendPingIfDue()) : std::nullopt;
    RETURN_IF_ERROR(
        connection_.SendFrame({FrameType::kRequest, number, request, std::to_underlying(method)},
                              deadline, options.stop_token));
    Call call{{connection_, number, MessageStream::kCallWindowSize}, ping_offset};
    calls_.emplace_hint(calls_.end(), number, &call);
    const std::stop_callback cancel_call(
        options.stop_token, [&] { connection_.SendControlFrame({FrameType::kCancel, number}); });

    Status sink_status;
    std::optional<TimePoint> chunk_deadline = options.first_response_timeout.deadline;
    while (sink_status && chunk_deadline) {
      const std::optional<std::string> chunk =
          call.chunks.ReceiveMessage(std::min(*chunk_deadline, deadline));
      if (!chunk) {
        if (call.result || deadline <= *chunk_deadline) break;
        chunk_deadline = options.first_response_timeout.extend_deadline();
        continue;
      }
      chunk_deadline = deadline;
      if (chunk_sink != nullptr) sink_status = (*chunk_sink)(*chunk);
    }
    if (options.is_unanswered != nullptr)
      *options.is_unanswered = !call.has_response || !chunk_deadline;
    // A result that has arrived during extend_deadline() would lack its chunks.
    if (!call.result || !chunk_deadline) {
      if (!call.result) connection_.SendControlFrame({FrameType::kCancel, number});
      call.result = MakeError(ErrorCode::kOutcomeUnknown,
                              "node {} did not answer before the deadline", node_id);
      FinishCall(number, *call.result);
    }
    if (sink_status) return std::move(*call.result);
    // The handler has run, so the sink's error must not be retryable.
    if (IsRetryable(sink_status.error().code)) {
      SetEffect(sink_status.error(), ErrorEffect::kUnknown);
    }
    return std::unexpected(sink_status.error());
  }

 private:
  struct Call {
    MessageStream chunks;
    // For an idempotent call, the result of SendPingIfDue().
    std::optional<uint64_t> ping_offset;
    std::optional<Result<std::string>> result;
    // `result` is the handler's, and no transport failure.
    bool has_response = false;
  };

  // Returns the number of bytes that had been received when the latest ping was queued. The peer
  // answers a ping before it starts a later request, so it has started none unless more arrive.
  uint64_t SendPingIfDue() {
    if (const TimePoint now = GetTime(); now >= next_ping_time_) {
      next_ping_time_ = now + kMinCallPingInterval;
      ping_offset_ = connection_.GetReceivedByteCount();
      connection_.SendControlFrame({FrameType::kPing});
    }
    return ping_offset_;
  }

  Status HandleFrame(const Frame& frame) {
    if (frame.type == FrameType::kResponse) {
      FinishCall(frame.stream_number, std::string(frame.payload), /*is_response=*/true);
    } else if (frame.type == FrameType::kError) {
      ASSIGN_OR_RETURN(Error error, DeserializeValue<Error>(frame.payload, "error frame"));
      FinishCall(frame.stream_number, std::unexpected(std::move(error)), /*is_response=*/true);
    } else if (frame.type == FrameType::kDrain) {
      draining_ = true;
      CloseIfDrained();
    } else if (const auto entry = calls_.find(frame.stream_number); entry != calls_.end()) {
      return entry->second->chunks.HandleFrame(frame);
    }
    return {};
  }

  void FinishCall(uint64_t stream_number, Result<std::string> result, bool is_response = false) {
    const auto entry = calls_.extract(stream_number);
    if (!entry) return;
    entry.mapped()->result = std::move(result);
    entry.mapped()->has_response = is_response;
    entry.mapped()->chunks.EndStream();
    CloseIfDrained();
  }

  void CloseIfDrained() {
    if (draining_ && calls_.empty()) connection_.Close();
  }

  PeerConnection connection_;
  std::map<uint64_t, Call*> calls_;
  uint64_t next_stream_number_ = 1;
  TimePoint next_ping_time_ = TimePoint::min();
  uint64_t ping_offset_ = 0;
  bool draining_ = false;
};

}  // namespace

// The latest result of reaching one peer, shared by all workers.
class PeerClient::Reachability {
 public:
  Status GetStatus() {
    if (is_reachable_) return {};
    const std::lock_guard lock(mutex_);
    return status_;
  }

  // Returns whether the peer was considered reachable before.
  bool SetStatus(Status status) {
    const std::lock_guard lock(mutex_);
    status_ = std::move(status);
    return is_reachable_.exchange(status_.has_value());
  }

 private:
  std::atomic<bool> is_reachable_ = true;
  std::mutex mutex_;
  Status status_;
};

// One worker's successive connections to one peer.
class PeerClient::Link {
 public:
  Link(NodeInfo peer, std::shared_ptr<Reachability> reachability)
      : peer_(std::move(peer)), reachability_(std::move(reachability)) {}

  // Returns when the link is disconnected and no longer in use.
  void MaintainConnection(const NodeInfo& local_node, const PeerNetworkOptions& options,
                          const PeerNetwork::RefusalHandler& handle_refusal) {
    const bool is_system_worker =
        GetRuntime().GetWorkerIndex() == GetRuntime().GetSystemWorkerIndex();
    const ConnectionKind kind =
        is_system_worker ? ConnectionKind::kSystemCalls : ConnectionKind::kCalls;
    Duration delay = kReconnectDelay;
    do {
      const TimePoint retry_time = GetTime() + AddJitter(std::exchange(delay, kReconnectDelay));
      auto socket = ConnectToPeer(local_node, peer_, kind, options, kNoDeadline);
      const auto attempt = std::exchange(next_attempt_, std::make_shared<Future<Status>>());
      if (socket) {
        calls_ = std::make_shared<OutboundCalls>(std::move(*socket), options.liveness_timeout);
        reachability_->SetStatus({});
        attempt->SetValue({});
        const Error cause = calls_->ServeResponses();
        calls_.reset();
        delay = kFirstReconnectDelay;
        if (cause.code == ErrorCode::kTimeout) MarkUnreachable(cause);
      } else {
        MarkUnreachable(socket.error());
        handle_refusal(peer_, socket.error());
        attempt->SetValue(std::unexpected(socket.error()));
        SleepUntil(retry_time);
      }
    } while (GetTime() < last_use_time_ + kReconnectTimeout || next_attempt_.use_count() > 1);
    reachability_->SetStatus({});  // No attempt of this link would correct it any more.
  }

  Result<std::shared_ptr<OutboundCalls>> WaitForConnection(PeerMethod method, TimePoint deadline) {
    last_use_time_ = GetTime();
    // One blocked worker of the peer must not silence the probes, or the peer would be fenced.
    if (calls_ && method == PeerMethod::kMembership) return calls_;
    RETURN_IF_ERROR(reachability_->GetStatus());
    if (calls_) return calls_;
    const auto attempt = next_attempt_;
    if (const Status* status = attempt->WaitForValue(deadline)) RETURN_IF_ERROR(*status);
    if (calls_) return calls_;
    return MakeError(ErrorCode::kUnavailable, "node {} is not connected", peer_.id);
  }

 private:
  void MarkUnreachable(const Error& cause) {
    static auto& counter =
        RegisterCounter("wakedb_peer_unreachable_total", "Times that a peer became unreachable.");
    if (!reachability_->SetStatus(MakeError(ErrorCode::kUnavailable, "{}", cause.message))) return;
    counter.Increment();
    spdlog::warn("peer_unreachable node={} error={:?}", peer_.id, cause.message);
  }

  const NodeInfo peer_;
  const std::shared_ptr<Reachability> reachability_;
  std::shared_ptr<OutboundCalls> calls_;
  std::shared_ptr<Future<Status>> next_attempt_ = std::make_shared<Future<Status>>();
  TimePoint last_use_time_ = GetTime();
};

PeerClient::PeerClient(const NodeInfo& local_node, const PeerNetworkOptions& options)
    : local_node_(local_node), options_(options), links_by_worker_(GetRuntime().GetWorkerCount()) {}

Result<std::string> PeerClient::CallPeer(const NodeInfo& node, PeerMethod method,
                                         std::string_view request, TimePoint deadline,
                                         const ByteSink* chunk_sink, const CallOptions& options) {
  ASSIGN_OR_RETURN(const auto calls, GetLink(node)->WaitForConnection(method, deadline));
  return calls->CallPeer(method, request, deadline, chunk_sink, options);
}

void PeerClient::PrepareConnections(const NodeRef& node) {
  for (size_t index = 0; index < GetRuntime().GetSharedWorkerCount(); ++index) {
    GetRuntime().SpawnFiber(index, [this, node] { GetLink(*node); });
  }
}

std::shared_ptr<PeerClient::Link> PeerClient::GetLink(const NodeInfo& node) {
  auto& links = links_by_worker_[GetRuntime().GetWorkerIndex()];
  const auto entry = links.find(std::tie(node.incarnation, node.id));
  if (entry != links.end()) return entry->second;

  const PeerKey key(node.incarnation, node.id);
  auto link = std::make_shared<Link>(node, GetReachability(key));
  links[key] = link;
  SpawnFiber(
      [this, &links, key, link] {
        link->MaintainConnection(local_node_, options_, handle_refusal_);
        links.erase(key);
      },
      WorkTag());
  return link;
}

std::shared_ptr<PeerClient::Reachability> PeerClient::GetReachability(const PeerKey& key) {
  const std::lock_guard lock(mutex_);
  std::erase_if(reachability_by_peer_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Reachability>& entry = reachability_by_peer_[key];
  auto reachability = entry.lock();
  if (!reachability) entry = reachability = std::make_shared<Reachability>();
  return reachability;
}

}  // namespace wakedb
