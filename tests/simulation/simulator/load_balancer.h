#pragma once

#include "http/client.h"
#include "tests/simulation/simulator/random_choice.h"
#include "tests/simulation/simulator/workload.h"

namespace wakedb {

// The path from one driver to the nodes. It moves between nodes at random. Until the workload's end
// it also drops requests, abandons or delays them, and loses or truncates responses.
class LoadBalancer {
 public:
  // `client_name` is for the log.
  LoadBalancer(Workload& workload, std::string client_name);

  // Fails if the driver receives no response. A truncated cursor has only its first line.
  Result<HttpResponse> SendRequest(const std::string& url, HttpHeaders headers,
                                   const std::string& body);

  // For a WebSocket, which stays on one node.
  Address DrawNodeAddress() const;
  bool DrawFault() const { return GetTime() < workload_.end_time && DrawOneIn(fault_one_in_); }
  void RecordToken(std::string_view token);

  // Of the latest commit token, which most drivers do not show to their application.
  DatabaseId GetDatabaseId() const { return database_id_; }

 private:
  // Tries another node only if no byte was sent.
  Result<HttpResponse> ForwardRequest(const HttpRequest& request, Duration timeout);

  Workload& workload_;
  const std::string client_name_;
  const uint64_t fault_one_in_;
  const uint64_t move_one_in_;
  std::vector<std::unique_ptr<HttpClient>> clients_;
  size_t node_index_ = 0;
  DatabaseId database_id_;
  TaskGroup delayed_requests_;
};

}  // namespace wakedb
