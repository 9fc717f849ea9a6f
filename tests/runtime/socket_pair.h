#pragma once

#include "base/bytes.h"
#include "runtime/network.h"
#include "runtime/sync.h"

namespace wakedb {

struct SocketPair {
  std::unique_ptr<Socket> client;
  std::unique_ptr<Socket> server;
};

// Needs a runtime with one worker.
inline SocketPair ConnectSocketPair() {
  Network& network = GetRuntime().GetNetwork();
  Future<std::unique_ptr<Socket>> accepted;
  const auto listener =
      network.Listen({"127.0.0.1", 0}, [&](auto socket) { accepted.SetValue(std::move(socket)); });
  auto client = network.Connect({"localhost", listener.value()->GetAddress().port}, kNoDeadline);
  return {std::move(client.value()), std::move(*accepted.WaitForValue())};
}

// Reads until the end of the stream or `max_size` bytes.
inline Result<std::string> ReadBytes(Socket& socket, size_t max_size = SIZE_MAX,
                                     TimePoint deadline = kNoDeadline) {
  std::string bytes;
  std::string buffer(64 * kKiB, '\0');
  while (bytes.size() < max_size) {
    buffer.resize(std::min(buffer.size(), max_size - bytes.size()));
    ASSIGN_OR_RETURN(const size_t size, socket.ReadSome(buffer, deadline));
    if (size == 0) break;
    bytes.append(buffer, 0, size);
  }
  return bytes;
}

inline void EchoBytes(Socket& socket) {
  std::string buffer(64 * kKiB, '\0');
  while (const size_t size = socket.ReadSome(buffer, kNoDeadline).value_or(0)) {
    if (!socket.WriteBytes({buffer.data(), size}, kNoDeadline)) return;
  }
}

}  // namespace wakedb
