#pragma once

// Internal to runtime/simulation.

#include <map>
#include <memory>

#include "runtime/network.h"
#include "runtime/simulation/scheduler.h"

namespace wakedb::simulation {

class HostNetwork;
struct Endpoint;
struct ListeningPort;

// One direction between two hosts.
class Link {
 public:
  explicit Link(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Runs `deliver` outside any fiber, after a random delay and once the link is not blocked.
  void SendPacket(Task deliver, size_t size_bytes = 0);
  void SetBandwidth(uint64_t bytes_per_second) { time_per_byte_ = Duration(1s) / bytes_per_second; }
  void SetBlocked(bool blocked);

 private:
  Scheduler& scheduler_;
  Duration time_per_byte_{};
  // The simulated time at which the last packet has been transmitted.
  Duration idle_time_{};
  bool blocked_ = false;
  std::vector<Task> blocked_packets_;
};

// What the hosts of one simulation share.
struct Topology {
  Link& GetLink(const std::string& source_host, const std::string& destination_host) {
    return links.try_emplace({source_host, destination_host}, scheduler).first->second;
  }

  Scheduler& scheduler;
  std::map<std::pair<std::string, std::string>, Link> links;
  std::map<Address, std::weak_ptr<ListeningPort>> listening_ports;
  // By destination host.
  std::map<std::string, std::function<Duration()>> connect_delays;
};

// The sockets of one process. Its listeners bind to its own host, whichever host they name.
class HostNetwork final : public Network {
 public:
  HostNetwork(Topology& topology, ProcessState& process) : topology_(topology), process_(process) {}
  // Sockets and listeners may be destroyed later.
  ~HostNetwork() override { ResetConnections(); }

  Result<std::unique_ptr<Socket>> Connect(const Address& address, TimePoint deadline) override;
  Result<std::unique_ptr<Listener>> Listen(const Address& address,
                                           ConnectionHandler handler) override;
  void ResetConnections();

 private:
  std::shared_ptr<Endpoint> CreateEndpoint(const std::string& remote_host);
  std::shared_ptr<ListeningPort> FindListeningPort(const Address& address);
  void DeliverConnectionRequest(const Address& address, const std::shared_ptr<Endpoint>& client);

  Topology& topology_;
  ProcessState& process_;
  std::vector<std::weak_ptr<Endpoint>> endpoints_;
  uint16_t next_port_ = 40000;
};

}  // namespace wakedb::simulation
