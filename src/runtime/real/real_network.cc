#include "runtime/real/real_network.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>

#include "runtime/real/descriptor_limits.h"
#include "runtime/real/host_resolver.h"
#include "runtime/real/real_socket.h"
#include "runtime/real/worker.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Endpoints = std::vector<tcp::endpoint>;

// For a connect to one address of a host, if another one remains.
constexpr Duration kAddressTimeout = 750ms;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kPendingAcceptPollInterval = 1ms;
constexpr size_t kMaxAcceptsPerPass = 256;

// Shared by a listener, which any worker may destroy, and its accepting fiber.
struct ListenerState {
  // Refuses connections from now on. The accepting fiber then closes the socket.
  void StopListening() {
    const std::lock_guard lock(mutex);
    if (socket != nullptr) std::exchange(socket, nullptr)->StopListening();
  }

  bool IsOpen() {
    const std::lock_guard lock(mutex);
    return socket != nullptr;
  }

  std::mutex mutex;
  const RealSocket* socket = nullptr;
  Address address;
  Network::ConnectionHandler handler;
  // Accepted connections that `handler` has not received, and so cannot count or refuse.
  std::atomic<size_t> pending_accept_count = 0;
};

class RealListener final : public Listener {
 public:
  explicit RealListener(std::shared_ptr<ListenerState> state) : state_(std::move(state)) {}
  ~RealListener() override { state_->StopListening(); }

  Address GetAddress() const override { return state_->address; }

 private:
  const std::shared_ptr<ListenerState> state_;
};

class RealNetwork final : public Network {
 public:
  RealNetwork(std::deque<Worker>& workers, size_t accepting_worker_count)
      : workers_(workers),
        accepting_worker_count_(accepting_worker_count),
        sockets_(workers.size()) {}

  ~RealNetwork() override {
    for (const auto& listener : listeners_) {
      if (const auto state = listener.lock()) state->StopListening();
    }
    for (RealSocket::Registry& registry : sockets_) {
      while (!registry.empty()) registry.front().CloseDescriptor();
    }
  }

  Result<std::unique_ptr<Socket>> Connect(const Address& address, TimePoint deadline) override {
    ASSIGN_OR_RETURN(Endpoints endpoints, ResolveAddress(address, deadline));
    // Spreads the connections over the addresses of the preferred family.
    const auto others = std::ranges::find_if(endpoints, [&](const tcp::endpoint& endpoint) {
      return endpoint.protocol() != endpoints[0].protocol();
    });
    std::rotate(endpoints.begin(),
                endpoints.begin() + GenerateRandom() % (others - endpoints.begin()), others);
    std::unique_ptr<RealSocket> socket;
    const int error = ConnectToAnyAddress(
        endpoints.size(), deadline, [&](size_t index, TimePoint address_deadline) {
          socket = CreateSocket();
          return socket->ConnectTo(*endpoints[index].data(), endpoints[index].size(),
                                   address_deadline);
        });
    if (error == 0) return socket;
    if (error == ECONNREFUSED) return MakeConnectionRefusedError(address);
    return MakeSocketError("connecting to " + address.ToString(), error);
  }

  Result<std::unique_ptr<Listener>> Listen(const Address& address,
                                           ConnectionHandler handler) override {
    ASSIGN_OR_RETURN(Endpoints endpoints, ResolveAddress(address, kNoDeadline));
    auto socket = CreateSocket();
    if (const int error = socket->ListenOn(*endpoints[0].data(), endpoints[0].size())) {
      return MakeSocketError("listening on " + address.ToString(), error);
    }
    const auto state = std::make_shared<ListenerState>();
    state->socket = socket.get();
    state->address = {address.host, endpoints[0].port()};
    state->handler = std::move(handler);
    SpawnFiber([this, state, socket = std::move(socket)] { AcceptConnections(*socket, state); });
    const std::lock_guard lock(listeners_mutex_);
    std::erase_if(listeners_, [](const auto& listener) { return listener.expired(); });
    listeners_.push_back(state);
    return std::make_unique<RealListener>(state);
  }

 private:
  std::unique_ptr<RealSocket> CreateSocket() {
    return std::make_unique<RealSocket>(sockets_, linger_budget_);
  }

  Result<Endpoints> ResolveAddress(const Address& address, TimePoint deadline) {
    ASSIGN_OR_RETURN(const IpAddresses addresses, resolver_.ResolveHost(address.host, deadline));
    Endpoints endpoints;
    for (const asio::ip::address& ip_address : addresses)
      endpoints.emplace_back(ip_address, address.port);
    return endpoints;
  }

  void AcceptConnections(RealSocket& listener, const std::shared_ptr<ListenerState>& state) {
    for (size_t accept_count = 0;; ++accept_count) {
      if (accept_count % kMaxAcceptsPerPass == 0) YieldFiber();
      while (state->pending_accept_count >= descriptor_limits_.pending_accept_count)
        SleepFor(kPendingAcceptPollInterval);
      const Result<int> descriptor = listener.AcceptDescriptor();
      if (!descriptor) {
        if (!state->IsOpen()) return;
        // After EMFILE the connection stays in the backlog, so an immediate retry would spin.
        spdlog::warn("accept_failed address={} error={:?}", state->address.ToString(),
                     descriptor.error().message);
        SleepFor(kAcceptRetryDelay);
        continue;
      }
      Worker& worker = workers_[accept_count % accepting_worker_count_];
      ++state->pending_accept_count;
      worker.SpawnFiber([this, state, descriptor = *descriptor] {
        --state->pending_accept_count;
        auto socket = CreateSocket();
        if (socket->AdoptConnection(descriptor) == 0 && state->IsOpen()) {
          state->handler(std::move(socket));
        }
      });
    }
  }

  std::deque<Worker>& workers_;
  const size_t accepting_worker_count_;
  std::vector<RealSocket::Registry> sockets_;
  const DescriptorLimits descriptor_limits_ = ReadDescriptorLimits();
  std::atomic<ptrdiff_t> linger_budget_ = descriptor_limits_.lingering_count;
  std::mutex listeners_mutex_;
  std::vector<std::weak_ptr<ListenerState>> listeners_;
  HostResolver resolver_;
};

}  // namespace

int ConnectToAnyAddress(size_t address_count, TimePoint deadline,
                        const std::function<int(size_t index, TimePoint)>& connect_to_address) {
  std::optional<size_t> timed_out_index;
  for (size_t index = 0; index + 1 < address_count; ++index) {
    const int error = connect_to_address(index, std::min(deadline, GetTime() + kAddressTimeout));
    if (error == 0) return 0;
    if (error == kDeadlineExceeded && !timed_out_index) timed_out_index = index;
  }
  const int error = connect_to_address(address_count - 1, deadline);
  // A slow address may be the only one with a listener, and ECONNREFUSED would start a takeover.
  return error != 0 && timed_out_index ? connect_to_address(*timed_out_index, deadline) : error;
}

std::unique_ptr<Network> CreateRealNetwork(std::deque<Worker>& workers,
                                           size_t accepting_worker_count) {
  return std::make_unique<RealNetwork>(workers, accepting_worker_count);
}

}  // namespace wakedb
