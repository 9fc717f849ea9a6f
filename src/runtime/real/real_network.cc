#include "runtime/real/real_network.h"

#include <spdlog/spdlog.h>

#include <boost/asio/bind_cancellation_slot.hpp>
#include <boost/asio/cancellation_signal.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/container/static_vector.hpp>

#include "base/bytes.h"
#include "runtime/real/worker.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

namespace asio = boost::asio;
namespace intrusive = boost::intrusive;
using asio::ip::tcp;
using boost::system::error_code;
using TcpSocket = asio::basic_stream_socket<tcp, asio::io_context::executor_type>;

constexpr Duration kLingerTimeout = 2s;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr size_t kMaxAcceptsPerPass = 256;
constexpr size_t kMaxBuffersPerWrite = 64;
// Not ETIMEDOUT, with which the kernel reports a broken connection.
constexpr auto kDeadlineExceeded = asio::error::would_block;

std::unexpected<Error> MakeSocketError(std::string_view operation, error_code error) {
  const bool is_timeout = error == kDeadlineExceeded;
  return MakeError(is_timeout ? ErrorCode::kTimeout : ErrorCode::kUnavailable, "{} failed: {}",
                   operation, is_timeout ? "deadline exceeded" : error.message());
}

class RealSocket final
    : public Socket,
      public intrusive::list_base_hook<intrusive::link_mode<intrusive::auto_unlink>> {
 public:
  // The sockets of one worker.
  using Registry = intrusive::list<RealSocket, intrusive::constant_time_size<false>>;

  RealSocket(TcpSocket socket, Registry& registry)
      : socket_(std::move(socket)), registry_(registry) {
    registry.push_back(*this);
  }
  ~RealSocket() override { Close(); }

  error_code ConnectTo(const tcp::endpoint& endpoint, TimePoint deadline) {
    const error_code error = AwaitOperation(deadline, [&](auto handler) {
                               socket_->async_connect(endpoint, handler);
                             }).error;
    if (!error) ConfigureConnection();
    return error;
  }

  void ConfigureConnection() {
    error_code error;  // A connection that is already broken fails its first read or write.
    std::ignore = socket_->set_option(tcp::no_delay(true), error);
    std::ignore = socket_->non_blocking(true, error);
    needs_linger_ = true;
  }

  Result<size_t> ReadSome(std::span<char> buffer, TimePoint deadline) override {
    const asio::mutable_buffer target(buffer.data(), buffer.size());
    auto [error, byte_count] =
        AwaitOperation(deadline, [&](auto handler) { socket_->async_read_some(target, handler); });
    if (error && error == kDeadlineExceeded) byte_count = socket_->read_some(target, error);
    if (!error) return byte_count;
    if (error != asio::error::eof) return MakeSocketError("socket read", error);
    needs_linger_ = false;
    return 0;
  }

  Status WriteBuffers(std::span<const std::string_view> buffers, TimePoint deadline) override {
    size_t offset = 0;
    while (socket_) {
      for (; !buffers.empty() && offset >= buffers[0].size(); buffers = buffers.subspan(1)) {
        offset -= buffers[0].size();
      }
      if (buffers.empty()) return {};
      error_code error;
      offset += WriteSome(buffers, offset, error);
      if (error == asio::error::would_block) {
        error = AwaitOperation(deadline, [&](auto handler) {
                  socket_->async_wait(TcpSocket::wait_write, handler);
                }).error;
      }
      if (error) return MakeSocketError("socket write", error);
    }
    return MakeSocketError("socket write", asio::error::not_connected);
  }

  // Closing a descriptor that has or later gets unread input resets the connection and discards
  // unsent output, so a background fiber first reads to the end of the stream.
  void Close() override {
    if (socket_ && needs_linger_) {
      error_code error;
      std::ignore = socket_->cancel(error);
      if (!socket_->shutdown(TcpSocket::shutdown_send, error)) {
        SpawnFiber([socket = std::make_unique<RealSocket>(std::move(*socket_), registry_)] {
          socket->DiscardInput(GetTime() + kLingerTimeout);
        });
      }
    }
    CloseDescriptor();
  }

  void CloseDescriptor() {
    socket_.reset();
    unlink();
  }

 private:
  struct Completion {
    error_code error;
    size_t byte_count = 0;
  };

  // Calls `start_operation` with an Asio handler and suspends until that handler has run.
  template <typename Function>
  Completion AwaitOperation(TimePoint deadline, Function start_operation) {
    if (!socket_) return {asio::error::not_connected};
    if (deadline <= ReadBootTime()) return {kDeadlineExceeded};
    WorkerFiber& fiber = current_worker->GetCurrentFiber();
    std::optional<Completion> completion;
    asio::cancellation_signal cancellation;
    start_operation(asio::bind_cancellation_slot(cancellation.slot(),
                                                 [&](error_code error, size_t byte_count = 0) {
                                                   completion = {error, byte_count};
                                                   fiber.ResumeFromHandler();
                                                 }));
    do {
      fiber.Suspend(deadline);
    } while (!completion && ReadBootTime() < deadline);
    if (!completion && socket_) cancellation.emit(asio::cancellation_type::total);
    while (!completion) fiber.Suspend(kNoDeadline);
    if (!socket_) return {asio::error::not_connected};
    if (completion->error && completion->error == asio::error::operation_aborted) {
      return {kDeadlineExceeded};
    }
    return *completion;
  }

  size_t WriteSome(std::span<const std::string_view> buffers, size_t offset, error_code& error) {
    if (buffers.size() == 1) return socket_->write_some(asio::buffer(buffers[0]) + offset, error);
    boost::container::static_vector<asio::const_buffer, kMaxBuffersPerWrite> batch;
    for (const std::string_view bytes : buffers.first(std::min(buffers.size(), batch.capacity()))) {
      batch.push_back(asio::buffer(bytes) + std::exchange(offset, 0));
    }
    return socket_->write_some(batch, error);
  }

  void DiscardInput(TimePoint deadline) {
    std::array<char, 16 * kKiB> buffer;
    while (GetTime() < deadline && ReadSome(buffer, deadline).value_or(0) > 0) {
    }
  }

  std::optional<TcpSocket> socket_;
  Registry& registry_;
  bool needs_linger_ = false;
};

// Shared by a listener, which any worker may destroy, and its accepting fiber.
struct ListenerState {
  void CloseAcceptor() {
    const std::lock_guard lock(mutex);
    acceptor.reset();
  }

  bool IsOpen() {
    const std::lock_guard lock(mutex);
    return acceptor.has_value();
  }

  std::mutex mutex;
  std::optional<tcp::acceptor> acceptor;
  Address address;
  Network::ConnectionHandler handler;
};

class RealListener final : public Listener {
 public:
  explicit RealListener(std::shared_ptr<ListenerState> state) : state_(std::move(state)) {}
  ~RealListener() override { state_->CloseAcceptor(); }

  Address GetAddress() const override { return state_->address; }

 private:
  const std::shared_ptr<ListenerState> state_;
};

Result<std::vector<tcp::endpoint>> ResolveAddress(const Address& address, TimePoint deadline) {
  using Endpoints = std::vector<tcp::endpoint>;
  error_code parse_error;
  const asio::ip::address ip_address = asio::ip::make_address(address.host, parse_error);
  if (!parse_error) return Endpoints{{ip_address, address.port}};

  // Asio calls getaddrinfo on its own thread. The call cannot be interrupted at the deadline.
  const auto future = std::make_shared<Future<std::pair<error_code, Endpoints>>>();
  tcp::resolver resolver(current_worker->GetIoContext());
  resolver.async_resolve(address.host, std::to_string(address.port), tcp::resolver::numeric_service,
                         [future](error_code error, const tcp::resolver::results_type& results) {
                           future->SetValue({error, Endpoints(results.begin(), results.end())});
                         });
  const auto* result = future->WaitForValue(deadline);
  if (result != nullptr && !result->first) return result->second;
  return MakeSocketError(fmt::format("resolving host {:?}", address.host),
                         result != nullptr ? result->first : kDeadlineExceeded);
}

class RealNetwork final : public Network {
 public:
  RealNetwork(std::deque<Worker>& workers, size_t accepting_worker_count)
      : workers_(workers),
        accepting_worker_count_(accepting_worker_count),
        sockets_(workers.size()) {}

  ~RealNetwork() override {
    for (RealSocket::Registry& registry : sockets_) {
      while (!registry.empty()) registry.front().CloseDescriptor();
    }
    for (const auto& listener : listeners_) {
      if (const auto state = listener.lock()) state->CloseAcceptor();
    }
  }

  Result<std::unique_ptr<Socket>> Connect(const Address& address, TimePoint deadline) override {
    ASSIGN_OR_RETURN(const auto endpoints, ResolveAddress(address, deadline));
    error_code error;
    for (const tcp::endpoint& endpoint : endpoints) {
      auto socket = RegisterSocket(TcpSocket(current_worker->GetIoContext()));
      error = socket->ConnectTo(endpoint, deadline);
      if (!error) return socket;
    }
    if (error == asio::error::connection_refused) return MakeConnectionRefusedError(address);
    return MakeSocketError("connecting to " + address.ToString(), error);
  }

  Result<std::unique_ptr<Listener>> Listen(const Address& address,
                                           ConnectionHandler handler) override {
    ASSIGN_OR_RETURN(const auto endpoints, ResolveAddress(address, kNoDeadline));
    const auto state = std::make_shared<ListenerState>();
    try {
      state->acceptor.emplace(current_worker->GetIoContext(), endpoints[0], /*reuse_addr=*/true);
      state->acceptor->non_blocking(true);
      state->address = {address.host, state->acceptor->local_endpoint().port()};
    } catch (const boost::system::system_error& exception) {
      return MakeSocketError("listening on " + address.ToString(), exception.code());
    }
    state->handler = std::move(handler);
    SpawnFiber([this, state] { AcceptConnections(state); });
    const std::lock_guard lock(listeners_mutex_);
    std::erase_if(listeners_, [](const auto& listener) { return listener.expired(); });
    listeners_.push_back(state);
    return std::make_unique<RealListener>(state);
  }

 private:
  std::unique_ptr<RealSocket> RegisterSocket(TcpSocket socket) {
    return std::make_unique<RealSocket>(std::move(socket), sockets_[current_worker->GetIndex()]);
  }

  void AcceptConnections(const std::shared_ptr<ListenerState>& state) {
    for (size_t accept_count = 0;; ++accept_count) {
      if (accept_count % kMaxAcceptsPerPass == 0) YieldFiber();
      Worker& worker = workers_[accept_count % accepting_worker_count_];
      TcpSocket accepted(worker.GetIoContext());
      Future<error_code> completion;
      {
        const std::lock_guard lock(state->mutex);
        if (!state->acceptor) return;
        // An asynchronous accept takes a whole pass of a busy event loop for each connection.
        error_code error;
        if (state->acceptor->accept(accepted, error) == asio::error::would_block) {
          state->acceptor->async_accept(accepted,
                                        [&](error_code result) { completion.SetValue(result); });
        } else {
          completion.SetValue(error);
        }
      }
      if (const error_code error = *completion.WaitForValue()) {
        if (!state->IsOpen()) return;
        // After EMFILE the connection stays in the backlog, so an immediate retry would spin.
        spdlog::warn("accept_failed address={} error={:?}", state->address.ToString(),
                     error.message());
        SleepFor(kAcceptRetryDelay);
        continue;
      }
      worker.SpawnFiber([this, state, accepted = std::move(accepted)]() mutable {
        auto socket = RegisterSocket(std::move(accepted));
        socket->ConfigureConnection();
        if (state->IsOpen()) state->handler(std::move(socket));
      });
    }
  }

  std::deque<Worker>& workers_;
  const size_t accepting_worker_count_;
  std::vector<RealSocket::Registry> sockets_;
  std::mutex listeners_mutex_;
  std::vector<std::weak_ptr<ListenerState>> listeners_;
};

}  // namespace

std::unique_ptr<Network> CreateRealNetwork(std::deque<Worker>& workers,
                                           size_t accepting_worker_count) {
  return std::make_unique<RealNetwork>(workers, accepting_worker_count);
}

}  // namespace wakedb
