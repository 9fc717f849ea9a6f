#include "runtime/simulation/simulated_network.h"

#include "base/bytes.h"

namespace wakedb::simulation {

// One end of a connection.
struct Endpoint {
  enum class State { kConnecting, kOpen, kClosed, kReset };

  // Carries bytes, or a change of the sender's state.
  struct Packet {
    std::string bytes;
    State sender_state = State::kOpen;
  };

  explicit Endpoint(Link& link) : link(link) {}

  // Each delivery takes the oldest packet, so random delays cannot reorder a connection.
  void SendPacket(Packet packet) {
    const std::shared_ptr<Endpoint> receiver = peer.lock();
    if (!receiver) return;
    const size_t size_bytes = packet.bytes.size();
    unread_output_size += size_bytes;
    receiver->packets_in_flight.push_back(std::move(packet));
    const auto deliver = [receiver] {
      const Packet& oldest = receiver->packets_in_flight.front();
      receiver->input += oldest.bytes;
      receiver->peer_state = oldest.sender_state;
      receiver->packets_in_flight.pop_front();
      receiver->ResumeFibers();
      if (receiver->peer_state != State::kOpen) receiver->disconnect_source.request_stop();
    };
    link.SendPacket(deliver, size_bytes);
  }

  void CloseEndpoint(State final_state) {
    if (std::exchange(closed, true)) return;
    SendPacket({.sender_state = final_state});
    ResumeFibers();
  }

  void ResumeFibers() const {
    if (reader != nullptr) reader->Resume();
    if (writer != nullptr) writer->Resume();
  }

  bool IsOpen() const { return !closed && peer_state == State::kOpen; }

  Link& link;
  std::weak_ptr<Endpoint> peer;
  State peer_state = State::kConnecting;
  bool closed = false;
  std::deque<Packet> packets_in_flight;
  std::string input;
  size_t input_offset = 0;
  size_t unread_output_size = 0;
  Fiber* reader = nullptr;
  Fiber* writer = nullptr;
  std::stop_source disconnect_source;
};

struct ListeningPort {
  HostNetwork* network = nullptr;
  Address address;
  Network::ConnectionHandler handler;
  bool closed = false;
};

namespace {

using State = Endpoint::State;

// Stands for the kernel's send and receive buffers.
constexpr size_t kWindowSize = 256 * kKiB;
constexpr uint64_t kSplitReadOneIn = 8;

// Suspends the caller, registered in `waiter`. Returns false if `deadline` passes first.
template <typename Predicate>
bool WaitUntil(Fiber*& waiter, TimePoint deadline, Predicate predicate) {
  WAKEDB_CHECK(waiter == nullptr && "a socket allows one reader and one writer at a time");
  if (predicate()) return true;
  waiter = &GetRuntime().GetCurrentFiber();
  while (!predicate() && GetTime() < deadline) waiter->Suspend(deadline);
  waiter = nullptr;
  return predicate();
}

class SimulatedSocket final : public Socket {
 public:
  explicit SimulatedSocket(std::shared_ptr<Endpoint> endpoint) : endpoint_(std::move(endpoint)) {}
  ~SimulatedSocket() override { Close(); }

  bool WaitForInput(TimePoint deadline) override {
    Endpoint& self = *endpoint_;
    return WaitUntil(self.reader, deadline, [&] { return !self.input.empty() || !self.IsOpen(); });
  }

  Result<size_t> ReadSome(std::span<char> buffer, TimePoint deadline) override {
    Endpoint& self = *endpoint_;
    if (!WaitForInput(deadline)) {
      return MakeError(ErrorCode::kTimeout, "socket read failed: deadline exceeded");
    }
    if (self.closed || (self.input.empty() && self.peer_state == State::kReset)) {
      return MakeError(ErrorCode::kUnavailable, "socket read failed: connection closed or reset");
    }
    size_t size = std::min(buffer.size(), self.input.size() - self.input_offset);
    if (size > 1 && GenerateRandom() % kSplitReadOneIn == 0) size = 1 + GenerateRandom() % size;
    self.input_offset += self.input.copy(buffer.data(), size, self.input_offset);
    if (2 * self.input_offset >= self.input.size()) {
      self.input.erase(0, std::exchange(self.input_offset, 0));
    }
    if (const auto peer = self.peer.lock()) {
      peer->unread_output_size -= size;
      if (peer->writer != nullptr) peer->writer->Resume();
    }
    return size;
  }

  Status WriteBuffers(std::span<const std::string_view> buffers, TimePoint deadline) override {
    Endpoint& self = *endpoint_;
    // As in TCP, the first write to a peer that has closed succeeds and is lost.
    if (!self.closed && self.peer_state == State::kClosed &&
        !std::exchange(has_lost_write_, true)) {
      return {};
    }
    const auto is_ready = [&] { return self.unread_output_size < kWindowSize || !self.IsOpen(); };
    for (std::string_view bytes : buffers) {
      while (!bytes.empty()) {
        if (!WaitUntil(self.writer, deadline, is_ready)) {
          return MakeError(ErrorCode::kTimeout, "socket write failed: deadline exceeded");
        }
        if (!self.IsOpen()) {
          return MakeError(ErrorCode::kUnavailable,
                           "socket write failed: connection closed or reset");
        }
        const size_t size = std::min(bytes.size(), kWindowSize - self.unread_output_size);
        self.SendPacket({.bytes = std::string(bytes.substr(0, size))});
        bytes.remove_prefix(size);
      }
    }
    return {};
  }

  void Close() override { endpoint_->CloseEndpoint(State::kClosed); }
  std::stop_token GetDisconnectToken() override { return endpoint_->disconnect_source.get_token(); }

 private:
  const std::shared_ptr<Endpoint> endpoint_;
  bool has_lost_write_ = false;
};

class SimulatedListener final : public Listener {
 public:
  explicit SimulatedListener(std::shared_ptr<ListeningPort> port) : port_(std::move(port)) {}
  ~SimulatedListener() override { port_->closed = true; }

  Address GetAddress() const override { return port_->address; }

 private:
  const std::shared_ptr<ListeningPort> port_;
};

}  // namespace

void Link::SendPacket(Task deliver, size_t size_bytes) {
  const Duration now = scheduler_.GetSimulatedTime();
  idle_time_ = std::max(idle_time_, now) + time_per_byte_ * static_cast<int64_t>(size_bytes);
  scheduler_.ScheduleEvent(idle_time_ - now + scheduler_.GenerateDelay(20us, 250us),
                           [this, deliver = std::move(deliver)]() mutable {
                             blocked_ ? blocked_packets_.push_back(std::move(deliver)) : deliver();
                           });
}

void Link::SetBlocked(bool blocked) {
  blocked_ = blocked;
  if (blocked) return;
  for (Task& deliver : std::exchange(blocked_packets_, {})) SendPacket(std::move(deliver));
}

Result<std::unique_ptr<Socket>> HostNetwork::Connect(const Address& address, TimePoint deadline) {
  const bool is_loopback = address.host == "127.0.0.1" || address.host == "localhost";
  const Address target{is_loopback ? process_.host : address.host, address.port};
  const std::shared_ptr<Endpoint> client = CreateEndpoint(target.host);
  auto socket = std::make_unique<SimulatedSocket>(client);
  if (const auto entry = topology_.connect_delays.find(target.host);
      entry != topology_.connect_delays.end())
    SleepUntil(std::min(GetTime() + entry->second(), deadline));
  client->link.SendPacket([this, target, client] { DeliverConnectionRequest(target, client); });
  if (!WaitUntil(client->writer, deadline,
                 [&] { return client->peer_state != State::kConnecting; })) {
    return MakeError(ErrorCode::kTimeout, "connecting to {} failed: deadline exceeded",
                     address.ToString());
  }
  if (client->peer_state == State::kReset) return MakeConnectionRefusedError(address);
  return socket;
}

// This is the remote kernel's work, so it also happens while the listening process is paused.
void HostNetwork::DeliverConnectionRequest(const Address& address,
                                           const std::shared_ptr<Endpoint>& client) {
  if (client->closed) return;
  const std::shared_ptr<ListeningPort> port = FindListeningPort(address);
  if (!port) {
    Endpoint refusing(topology_.GetLink(address.host, process_.host));
    refusing.peer = client;
    return refusing.CloseEndpoint(State::kReset);
  }
  const std::shared_ptr<Endpoint> server = port->network->CreateEndpoint(process_.host);
  client->peer = server;
  server->peer = client;
  server->peer_state = State::kOpen;
  server->SendPacket({});
  topology_.scheduler.SpawnFiber(port->network->process_, [port, server] {
    auto socket = std::make_unique<SimulatedSocket>(server);
    if (!port->closed) port->handler(std::move(socket));
  });
}

Result<std::unique_ptr<Listener>> HostNetwork::Listen(const Address& address,
                                                      ConnectionHandler handler) {
  const Address bound{process_.host, address.port == 0 ? next_port_++ : address.port};
  if (FindListeningPort(bound)) {
    return MakeError(ErrorCode::kUnavailable, "listening on {} failed: Address already in use",
                     bound.ToString());
  }
  auto port = std::make_shared<ListeningPort>(ListeningPort{this, bound, std::move(handler)});
  topology_.listening_ports[bound] = port;
  return std::make_unique<SimulatedListener>(std::move(port));
}

void HostNetwork::ResetConnections() {
  for (const auto& weak_endpoint : std::exchange(endpoints_, {})) {
    if (const auto endpoint = weak_endpoint.lock()) endpoint->CloseEndpoint(State::kReset);
  }
}

std::shared_ptr<Endpoint> HostNetwork::CreateEndpoint(const std::string& remote_host) {
  if (endpoints_.size() == endpoints_.capacity()) {
    std::erase_if(endpoints_, [](const auto& endpoint) { return endpoint.expired(); });
  }
  auto endpoint = std::make_shared<Endpoint>(topology_.GetLink(process_.host, remote_host));
  endpoints_.push_back(endpoint);
  return endpoint;
}

std::shared_ptr<ListeningPort> HostNetwork::FindListeningPort(const Address& address) {
  auto port = topology_.listening_ports[address].lock();
  return port && !port->closed && !port->network->process_.killed ? port : nullptr;
}

}  // namespace wakedb::simulation
