#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/serialization.h"
#include "base/time.h"

namespace wakedb {

struct Address {
  std::string host;
  uint16_t port = 0;

  // Accepts "host:port" and "[ipv6]:port".
  static Result<Address> ParseHostPort(std::string_view text);
  std::string ToString() const;

  auto operator<=>(const Address&) const = default;
  WAKEDB_FIELDS(host, port)
};

// The kUnavailable error of a Connect() that reached the host, where nothing listens on the port.
std::unexpected<Error> MakeConnectionRefusedError(const Address& address);
bool IsConnectionRefused(const Error& error);

// An ordered byte stream. It belongs to the worker that connected or accepted it: only that
// worker's fibers use or destroy it, at most one reading and one writing at a time.
// Calls fail with kTimeout at their deadline and with kUnavailable on a broken connection. With a
// deadline that has passed they transfer what they can without suspending.
class Socket {
 public:
  virtual ~Socket() = default;

  // Returns 0 at end of stream. The socket stays usable after kTimeout.
  virtual Result<size_t> ReadSome(std::span<char> buffer, TimePoint deadline) = 0;
  // Returns false if, as of the worker's last poll, ReadSome() has nothing to report at `deadline`.
  // It needs no system call. A socket below TLS must override it.
  virtual bool WaitForInput(TimePoint /*deadline*/) { return true; }
  // Writes all of `buffers` in order. After an error, any prefix may have been sent.
  virtual Status WriteBuffers(std::span<const std::string_view> buffers, TimePoint deadline) = 0;
  // Makes pending and later calls fail. Bytes already written are still delivered.
  virtual void Close() = 0;
  // Like Close(), but may discard bytes in both directions. It resets a TCP connection, so the peer
  // stops sending and the local port is free at once.
  virtual void Abort() { Close(); }
  // Starts a move to another worker, or returns false if this kind of socket cannot move. No call
  // may be pending, and the next one must be AttachToWorker() on the new worker.
  virtual bool DetachFromWorker() { return false; }
  // On failure it closes the socket.
  virtual void AttachToWorker() {}
  // The token is stopped once the peer has ended its output or reset the connection, even if input
  // is unread. Its callbacks may run outside a fiber, and then can only resume fibers.
  virtual std::stop_token GetDisconnectToken() { return {}; }
  // The time since the kernel last received data, or zero if unknown. Unread input can be older.
  // It takes a system call.
  virtual Duration ReadInputAge() { return {}; }
  // Whether the peer has disconnected, also if the worker has not polled since.
  virtual bool PollDisconnect() { return GetDisconnectToken().stop_requested(); }

  Status WriteBytes(std::string_view bytes, TimePoint deadline) {
    return WriteBuffers({&bytes, 1}, deadline);
  }
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;

  // Has the assigned port if the requested one was 0.
  virtual Address GetAddress() const = 0;
};

class Network {
 public:
  using ConnectionHandler = std::function<void(std::unique_ptr<Socket>)>;

  virtual ~Network() = default;

  virtual Result<std::unique_ptr<Socket>> Connect(const Address& address, TimePoint deadline) = 0;
  // Runs `handler` on a new fiber for each connection, spreading connections over the workers.
  virtual Result<std::unique_ptr<Listener>> Listen(const Address& address,
                                                   ConnectionHandler handler) = 0;
};

}  // namespace wakedb
