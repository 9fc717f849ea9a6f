#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "http/message.h"
#include "runtime/network.h"
#include "runtime/runtime.h"
#include "runtime/tls.h"

namespace wakedb {

// The views stay valid until the handler returns.
struct HttpRequestHead {
  std::string_view method;
  // Still percent-encoded.
  std::string_view path;
  std::string_view query;
  std::span<const HttpHeaderView> headers;
  // Absent for a chunked body.
  std::optional<uint64_t> content_length;
  TimePoint arrival_time;
  // Zero unless HttpServerOptions::sends_request_id.
  uint64_t id = 0;
};

// One HTTP/1.1 request and its response, used from the handler's worker.
class HttpExchange {
 public:
  virtual const HttpRequestHead& GetRequest() const = 0;
  // Stopped once the client has disconnected. Its callbacks run on a fiber of the handler's worker.
  virtual std::stop_token GetStopToken() const = 0;
  // The same without `cancellation_delay`. Its callbacks can only resume fibers.
  virtual std::stop_token GetDisconnectToken() { return GetStopToken(); }
  // Call it once the client is authorized for `database_name`. A connection counts against the
  // first such database. If that holds too many, the call fails and the response closes the
  // connection.
  virtual Status ChargeConnection(std::string_view /*database_name*/) { return {}; }

  // Reads the whole body, or fails with kLimitExceeded as soon as it is known to exceed
  // `max_size`. kBodyPadding readable bytes follow the view, as simdjson requires.
  virtual Result<std::string_view> ReadBody(size_t max_size) = 0;
  static constexpr size_t kBodyPadding = 64;
  // Streams the body instead. Returns 0 at its end, and an error if the client stopped early.
  virtual Result<size_t> ReadBodyChunk(std::span<char> buffer) = 0;
  // Returns the start of a body that ReadBody() has not returned, without consuming it. Waits for
  // `size` bytes for at most `io_timeout`, and can return more.
  virtual std::string_view PeekBody(size_t /*size*/) { return {}; }
  // Whether the end of the body has been received.
  virtual bool IsBodyComplete() const { return true; }
  // Reports that no further copy of the body is made. See MemoryReservation::MarkResident().
  virtual void MarkBodyResident() {}

  // Adds Content-Length. A write failure closes the connection. A small response is written when
  // the handler returns.
  virtual void SendResponse(int status, std::span<const HttpHeaderView> headers,
                            std::string_view body) = 0;

  // Streams a response, chunked unless `content_length` is given. If the handler returns without
  // FinishResponse(), the connection is closed, so that the client detects the truncation.
  virtual Status BeginResponse(int status, std::span<const HttpHeaderView> headers,
                               std::optional<uint64_t> content_length) = 0;
  virtual Status WriteResponseChunk(std::string_view bytes) = 0;
  virtual Status FinishResponse() = 0;

  // `handler` is called between the reads of a large body in ReadBody(), and between the writes of
  // a response, with the body or chunk in transfer. It may suspend. Null removes it.
  using ProgressHandler = std::function<void(std::string_view bytes)>;
  void SetProgressHandler(ProgressHandler handler) { progress_handler_ = std::move(handler); }

  // Sends 101 with `headers` and hands over the connection, including bytes already buffered.
  virtual Result<std::unique_ptr<Socket>> UpgradeConnection(
      std::span<const HttpHeaderView> headers) = 0;

 protected:
  ~HttpExchange() = default;

  void ReportProgress(std::string_view bytes) const {
    if (progress_handler_) progress_handler_(bytes);
  }

 private:
  ProgressHandler progress_handler_;
};

// For the reservation of a body or message. It covers the copies of 16 KiB.
inline constexpr size_t kExemptRequestBytes = 64 * kKiB;

// Call it while a body or message arrives, so that a client holds only as much as it has sent.
inline Status ReserveRequestMemory(MemoryReservation& reservation, size_t received_bytes) {
  // The bytes, the parser's buffer, the decoded request and its forwarded copy.
  constexpr size_t kCopyCount = 4;
  RETURN_IF_ERROR(reservation.GrowTo(kCopyCount * received_bytes));
  // A slow client would keep the copies of a small body reserved long before they exist, so those
  // count only against its database.
  if (kCopyCount * received_bytes <= MemoryReservation::kExemptBytes) reservation.MarkResident();
  // The ledger admits small holders up to a higher usage, and thousands of them could add up.
  return received_bytes < 16 * kKiB
             ? Status()
             : GetRuntime().GetMemoryBudget().CheckUsage(MemoryBudget::kWake);
}

// Like Socket::PollDisconnect(), but first waits for up to the round trip time of a distant client.
bool WaitForDisconnect(Socket& socket);

// Runs on the connection's worker. Returning without a response closes the connection.
using HttpHandler = std::function<void(HttpExchange&)>;

// Returns the size of the first part of `bytes`, which is at most `max_size`. A split is not next
// to a single line end, so that a body of JSON lines that is truncated there is malformed.
size_t FindPartSize(std::string_view bytes, size_t max_size);

struct HttpServerOptions {
  Address address;
  // Null serves plain HTTP.
  std::shared_ptr<TlsContext> tls;
  // Called on the fiber of each TLS connection. It may suspend.
  std::function<void()> before_handshake = [] {};
  size_t max_connection_count = 16000;
  // Served even past that limit. A load balancer would otherwise move a full node's clients to the
  // other nodes, and fill them too.
  std::vector<std::string> monitoring_paths;
  // So is a request other than GET for which this returns true, given the start of its body.
  std::function<bool(std::string_view body)> is_exempt_body = [](std::string_view) {
    return false;
  };
  // Connections past the limit that are being sent a 503. Further ones are closed at once.
  size_t max_refused_connection_count = 1024;
  // See http/cors.h. The server answers their preflight requests itself.
  std::vector<std::string> cors_allowed_origins;
  // A request of fetch() gets "102 Processing" at this interval, because Node's gives up after 300
  // s without a byte (journal/long-requests.md). Zero sends none.
  Duration progress_interval = 4min;
  // Whether a handler's response has HttpRequestHead::id in Wakedb-Request-Id, in 16 hex digits.
  bool sends_request_id = false;
  size_t max_head_bytes = 32 * kKiB;
  Duration idle_timeout = 120s;
  // If set, decides whether the response to a connection's `request_number`, which starts at 1, has
  // "Connection: close".
  std::function<bool(size_t request_number, int status)> should_close_connection;
  // Limit on receiving a whole request head, and on each later read or write.
  Duration io_timeout = 30s;
  // A younger request is not cancelled, because a client that has closed only its output and awaits
  // the response looks like one that has disconnected.
  Duration cancellation_delay = 1s;
  // Called for a request whose whole body arrived with its head. If it returns a value, the handler
  // starts through Runtime::SpawnFiberAfterAdmission(). It must not suspend.
  std::function<std::optional<AdmissionRequest>(const HttpRequestHead&, std::string_view body)>
      request_admission = [](const HttpRequestHead&, std::string_view) { return std::nullopt; };
};

// A request that arrives after a drain or destruction gets 503, and its connection is closed. One
// that already waits for admission still reaches the handler.
class HttpServer {
 public:
  virtual ~HttpServer() = default;

  virtual Address GetAddress() const = 0;
  // Stops accepting, adds "Connection: close" to responses, and waits for running handlers.
  virtual void DrainConnections(TimePoint deadline) = 0;
};

Result<std::unique_ptr<HttpServer>> StartHttpServer(HttpServerOptions options, HttpHandler handler);

}  // namespace wakedb
