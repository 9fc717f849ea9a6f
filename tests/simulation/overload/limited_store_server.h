#pragma once

#include <map>

#include "http/server.h"
#include "localstore/s3_protocol.h"
#include "runtime/simulation/simulation.h"
#include "store/memory_store.h"

namespace wakedb {

struct StoreUsage {
  uint64_t request_count = 0;
  uint64_t handshake_count = 0;
  // Of the requests that have arrived, with their headers.
  uint64_t uploaded_bytes = 0;
};

struct StoreCapacity {
  // All connections share it packet by packet. A reset ends a connection's upload.
  double uplink_bytes_per_second = 1e12;
  // One CPU serves requests and handshakes in arrival order, also those that were abandoned.
  Duration request_cpu_time{};
  Duration handshake_cpu_time{};
  // Follows a handshake's CPU time, and delays no other work.
  Duration handshake_delay = ConnectionBehavior().handshake_delay;
};

// An S3 endpoint of limited capacity on the simulated network, so that nodes reach a memory store
// through the production S3 client and its connection pools. It must outlive the simulation's
// fibers.
class LimitedStoreServer {
 public:
  LimitedStoreServer(Simulation& simulation, std::string host, std::shared_ptr<MemoryStore> bucket);

  // Call it in the client's process.
  std::shared_ptr<ObjectStore> CreateClient(bool is_remote) const;
  void SetCapacity(const StoreCapacity& capacity);
  void SetHandshakeDelay(Duration delay) { capacity_.handshake_delay = delay; }
  // Requests and handshakes wait from now for `duration`. None is lost.
  void PauseServer(Duration duration);
  StoreUsage GetUsage() const { return usage_; }
  // Returns the usage since the last call, by method and kind of object, such as "PUT log".
  std::map<std::string, StoreUsage> TakeUsageByKind() { return std::exchange(usage_by_kind_, {}); }

 private:
  // Returns the time until the CPU has finished this work.
  Duration ReserveCpuTime(Duration cpu_time);
  void HandleRequest(HttpExchange& exchange);
  // If it fails, it has sent nothing.
  Status ServeRequest(HttpExchange& exchange, const ParsedS3Request& request, SharedBytes body);

  const std::string host_;
  const std::shared_ptr<MemoryStore> bucket_;
  StoreCapacity capacity_;
  std::shared_ptr<ObjectStore> link_;
  size_t link_timeout_count_ = 0;
  // Each process has its own clock, and `cpu_idle_time_` is on this one.
  Runtime* runtime_ = nullptr;
  TimePoint cpu_idle_time_ = TimePoint::min();
  StoreUsage usage_;
  std::map<std::string, StoreUsage> usage_by_kind_;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace wakedb
