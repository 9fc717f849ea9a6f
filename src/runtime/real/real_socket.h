#pragma once

// Internal to runtime/real.

#include <sys/socket.h>

#include <atomic>
#include <boost/intrusive/list.hpp>

#include "runtime/network.h"
#include "runtime/real/worker.h"

namespace wakedb {

// Not ETIMEDOUT, with which the kernel reports a broken connection.
inline constexpr int kDeadlineExceeded = -1;

// `error` is an errno value or kDeadlineExceeded.
std::unexpected<Error> MakeSocketError(std::string_view operation, int error);

// A TCP socket on the current worker. It starts closed.
class RealSocket final : public Socket,
                         public boost::intrusive::list_base_hook<
                             boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // The open sockets of one worker.
  using Registry = boost::intrusive::list<RealSocket, boost::intrusive::constant_time_size<false>>;

  // `registries` has an element for each worker. `linger_budget` is the number of further sockets
  // that may keep their descriptor after Close().
  RealSocket(std::span<Registry> registries, std::atomic<ptrdiff_t>& linger_budget)
      : registries_(registries), linger_budget_(linger_budget) {}
  RealSocket(const RealSocket&) = delete;
  ~RealSocket() override { Close(); }

  // Each of these opens the socket, and returns 0 or an error for MakeSocketError().
  int ConnectTo(const sockaddr& address, socklen_t address_size, TimePoint deadline);
  // Stores the assigned port in `address`.
  int ListenOn(sockaddr& address, socklen_t address_size);
  int AdoptConnection(int descriptor);

  // For a listening socket. Any thread may call StopListening(), which makes accepting fail.
  Result<int> AcceptDescriptor();
  void StopListening() const { shutdown(descriptor_.number, SHUT_RDWR); }

  Result<size_t> ReadSome(std::span<char> buffer, TimePoint deadline) override;
  bool WaitForInput(TimePoint deadline) override;
  Status WriteBuffers(std::span<const std::string_view> buffers, TimePoint deadline) override;
  void Close() override;
  void Abort() override;
  bool DetachFromWorker() override;
  void AttachToWorker() override;
  std::stop_token GetDisconnectToken() override;
  Duration ReadInputAge() override;
  bool PollDisconnect() override;
  // Unlike Close(), it needs no running worker.
  void CloseDescriptor();

 private:
  bool IsOpen() const { return descriptor_.number >= 0; }
  // `descriptor` is the result of the system call that created it.
  int RegisterDescriptor(int descriptor);
  void ConfigureConnection();
  // Passes the descriptor to a background fiber, unless `linger_budget_` is exhausted.
  void StartLingering();
  void DiscardInput(TimePoint deadline);

  PolledDescriptor descriptor_;
  Worker* worker_ = current_worker;
  std::span<Registry> registries_;
  std::atomic<ptrdiff_t>& linger_budget_;
  int detached_descriptor_ = -1;
  bool needs_linger_ = false;
};

}  // namespace wakedb
