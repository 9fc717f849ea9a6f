#pragma once

#include "http/client.h"
#include "runtime/simulation/simulation.h"
#include "server/node.h"
#include "tests/server/hrana_json.h"
#include "tests/support/assertions.h"

namespace wakedb {

// Two real nodes of one region in the simulation, with a database "shop" that has a table t(n).
class NodeFixture : public testing::Test {
 protected:
  struct TestNode {
    SimulatedProcess* process = nullptr;
    Address address;
    std::unique_ptr<HttpClient> client;
    bool should_drain = false;
    bool is_drained = false;
  };

  // Starts the nodes with `options` and runs `test_body` in the client's process.
  void RunWithNodes(const std::function<void()>& test_body);

  std::string SignClaims(const Json& claims) const;

  // These go to `nodes[node_index]` with `token` and `extra_headers`.
  HttpResponse SendRequest(std::string_view method, std::string target, std::string_view body = "");
  HttpResponse SendPipeline(const std::vector<Json>& requests, const Json& baton = nullptr);
  HttpResponse ExecuteSql(std::string_view sql) {
    return SendPipeline({MakeExecute(sql), MakeClose()});
  }
  int CountRows();

  // Set while `test_body` runs.
  Simulation* running_simulation = nullptr;
  NodeOptions options;
  std::array<TestNode, 2> nodes;
  size_t node_index = 0;
  std::string base_path = "/db/shop/";
  std::string token;
  HttpHeaders extra_headers;

 private:
  const PemKeyPair key_pair_ = GenerateKeyPair();
};

// Returns the value at a JSON pointer of the body. If it is missing, the test fails.
Json GetBodyField(const HttpResponse& response, const std::string& pointer);

std::string GetHeader(const HttpResponse& response, std::string_view name);

testing::AssertionResult IsHttpError(const HttpResponse& response, int expected_status,
                                     std::string_view expected_substring);

}  // namespace wakedb
