#pragma once

#include <functional>
#include <map>
#include <memory>
#include <stop_token>
#include <string>

#include "base/bytes.h"
#include "cluster/node_info.h"
#include "runtime/tls.h"

namespace wakedb {

// The values travel between nodes: add new ones at the end.
enum class PeerMethod : uint8_t {
  kMembership,
  kExecuteProgram,
  kControlDatabase,
  kForwardHranaRequest,
  kAssignDatabase,
  kSampleUsage,
  kRestoreDatabase,
  kRelocateDatabase,
  kRefreshBinding,
  kRunFleetAction,  // Format level 4.
  kProbeStore,      // Format level 4.
  kAccessCache,     // Format level 4.
  kReserveRowids,   // Format level 4.
  kScanDatabases,   // Format level 4.
  kListStatements,  // Format level 4.
  kMaxValue = kListStatements,
};

// A dedicated, ordered, two-way message connection, used for replication. Thread-safe. It fails
// with kUnavailable once it is closed or the peer has been silent for the liveness timeout.
class PeerChannel {
 public:
  virtual ~PeerChannel() = default;

  virtual const NodeInfo& GetPeer() const = 0;
  // Queues `message`, suspending while the bounded send queue is full.
  virtual Status SendMessage(std::string message) = 0;
  virtual Result<std::string> ReceiveMessage() = 0;
  // Never suspends. Destroying the channel closes it too.
  virtual void Close() = 0;
};

struct PeerNetworkOptions {
  Address listen_address;
  // Both sides of a connection prove that they know it. It must not be empty.
  std::string cluster_secret;
  // Null leaves peer traffic unencrypted.
  std::shared_ptr<TlsContext> tls;
  // A connection fails when the peer answers no ping for this long, plus the round trip.
  Duration liveness_timeout = 1500ms;
  // For `wakedb dev` and tests: round trip added to connections that this node opens, by region.
  std::map<std::string, Duration, std::less<>> simulated_round_trips;
  // Further concurrent calls from peers are refused with kOverloaded.
  size_t max_calls_per_worker = 8192;
};

struct ResponseTimeout {
  TimePoint deadline = kNoDeadline;
  // Runs if neither a chunk nor the result has arrived by `deadline`, and may suspend. It returns
  // the next deadline, or nothing to end the call with a timeout.
  std::function<std::optional<TimePoint>()> extend_deadline;
};

struct CallOptions {
  // A stop request is passed on to the handler. The call still returns the handler's result.
  std::stop_token stop_token;
  // A transport failure is then also kUnavailable if the peer had stopped answering before the
  // request was sent. So kOutcomeUnknown means that the request may have caused the failure.
  bool is_idempotent = false;
  // What the request was encoded for. A peer that was rolled back below it gets no request, and the
  // call fails with kUnavailable.
  FormatLevel format_level = FormatLevel::kV1;
  ResponseTimeout first_response_timeout;
  // If not null, it is set when the request was sent and the handler's result is not returned. Even
  // after kUnavailable, the handler of an idempotent call may then still run.
  bool* is_unanswered = nullptr;
};

// Authenticated, multiplexed calls between nodes. It lives as long as the process. Thread-safe.
class PeerNetwork {
 public:
  // Runs on its own fiber. Each call of `chunk_sink` delivers one chunk to the caller before the
  // response, with flow control per call, and fails once the caller is gone.
  using CallHandler =
      std::function<Result<std::string>(std::string_view request, const ByteSink& chunk_sink)>;
  // `stop_token` is stopped when the caller cancels the call or its connection ends.
  using CancellableCallHandler = std::function<Result<std::string>(
      std::string_view request, const ByteSink& chunk_sink, const std::stop_token& stop_token)>;
  // Runs on its own fiber for each channel that a peer opens.
  using ChannelHandler = std::function<void(std::shared_ptr<PeerChannel>)>;
  // Runs on any worker after each failed attempt to connect to `node`. It must not suspend.
  using RefusalHandler = std::function<void(const NodeInfo& node, const Error& error)>;
  // An error refuses an authenticated peer. Both run on any worker.
  struct PeerFilter {
    // Runs during the handshake, and may suspend.
    std::function<Status(const NodeInfo&)> check_connection;
    // Must not suspend.
    std::function<Status(const NodeInfo&, PeerMethod)> check_call;
  };

  virtual ~PeerNetwork() = default;

  virtual const NodeRef& GetLocalNode() const = 0;

  // Calls and channels that arrive before their handler is set are refused with kUnavailable.
  virtual void SetCancellableCallHandler(PeerMethod method, CancellableCallHandler handler) = 0;
  void SetCallHandler(PeerMethod method, CallHandler handler) {
    SetCancellableCallHandler(
        method, [handler = std::move(handler)](auto request, const auto& chunk_sink, const auto&) {
          return handler(request, chunk_sink);
        });
  }
  virtual void SetChannelHandler(ChannelHandler handler) = 0;
  // A connection in use is opened again as soon as it closes, so `handler` learns of the end of a
  // peer's process within a round trip. Set it before the first call.
  virtual void SetRefusalHandler(RefusalHandler handler) = 0;
  // Set it at most once, before the handlers.
  virtual void SetPeerFilter(PeerFilter filter) = 0;

  // Returns the handler's response or error. A transport failure or timeout is kUnavailable if the
  // handler did not and will not run, and otherwise kOutcomeUnknown. Never sends a request twice.
  // A message has at most 64 MiB, or 160 MiB as a request to a node of format level 4. An error
  // from `chunk_sink` cancels the call and is returned, as kOutcomeUnknown if it was retryable. A
  // call to a peer that is known to be unreachable fails without suspending.
  virtual Result<std::string> CallPeer(const NodeInfo& node, PeerMethod method,
                                       std::string_view request, TimePoint deadline,
                                       const ByteSink* chunk_sink,
                                       const CallOptions& options = {}) = 0;

  // Connects every shared worker to `node` in the background, so that no call waits for a
  // handshake.
  virtual void PrepareConnections(const NodeRef& node) = 0;

  virtual Result<std::shared_ptr<PeerChannel>> OpenChannel(const NodeInfo& node,
                                                           TimePoint deadline) = 0;

  // For a graceful shutdown: tells peers to send no further call, and answers those already sent.
  virtual void DrainCalls(TimePoint deadline) = 0;
};

// If the port of `local_node.peer_address` is 0, it is replaced by the listener's.
Result<std::unique_ptr<PeerNetwork>> StartPeerNetwork(NodeInfo local_node,
                                                      PeerNetworkOptions options);

}  // namespace wakedb
