#include "tests/server/node_fixture.h"

#include <spdlog/spdlog.h>

#include "runtime/sync.h"
#include "store/memory_store.h"
#include "store/scheduled_store.h"

namespace wakedb {

void NodeFixture::RunWithNodes(const std::function<void()>& test_body) {
  spdlog::set_level(spdlog::level::warn);
  options.region = "us";
  options.peers.cluster_secret = "cluster secret of the tests";
  options.authentication.public_keys = ParsePublicKeys(key_pair_.public_key).value();
  token = SignClaims({{"admin", true}});
  RunSimulation(1, [&](Simulation& simulation) {
    running_simulation = &simulation;
    const std::shared_ptr<ObjectStore> store = CreateMemoryStore("express");
    for (size_t index = 0; index < nodes.size(); ++index) {
      TestNode& node = nodes[index];
      options.node_id = fmt::format("node{}", index);
      options.http.address = node.address = {options.node_id, 8080};
      options.peers.listen_address = {options.node_id, 9080};
      Future<Status> started;
      node.process = &simulation.StartProcess(options.node_id, [&] {
        const auto result = StartNode(options, {.default_store = CreateScheduledStore(store)});
        started.SetValue(result ? Status() : std::unexpected(result.error()));
        while (!node.should_drain) SleepFor(10ms);
        (*result)->DrainNode();
        node.is_drained = true;
      });
      ASSERT_OK(*started.WaitForValue());
      node.client = CreateHttpClient({.address = node.address}).value();
    }
    const HttpResponse created = SendRequest("PUT", "/admin/v1/databases/shop");
    ASSERT_EQ(created.status, 201) << created.body;
    ASSERT_EQ(GetBodyField(ExecuteSql("CREATE TABLE t(n INT UNIQUE)"), "/results/0/type"), "ok");
    EXPECT_NO_THROW(test_body());
    for (TestNode& node : nodes) node.client.reset();
  });
}

std::string NodeFixture::SignClaims(const Json& claims) const {
  return SignJwt(claims.dump(), key_pair_.private_key).value();
}

HttpResponse NodeFixture::SendRequest(std::string_view method, std::string target,
                                      std::string_view body) {
  HttpRequest request{method, std::move(target), extra_headers, body};
  if (!token.empty()) request.headers.emplace_back("Authorization", "Bearer " + token);
  const Result<HttpResponse> response =
      nodes[node_index].client->SendRequest(request, GetTime() + 60s);
  EXPECT_OK(response);
  return response.value_or(HttpResponse());
}

HttpResponse NodeFixture::SendPipeline(const std::vector<Json>& requests, const Json& baton) {
  return SendRequest("POST", base_path + "v2/pipeline", MakePipeline(requests, baton).dump());
}

int NodeFixture::CountRows() {
  const Json count = GetBodyField(ExecuteSql("SELECT count(*) FROM t"),
                                  "/results/0/response/result/rows/0/0/value");
  return std::stoi(count.get<std::string>());
}

Json GetBodyField(const HttpResponse& response, const std::string& pointer) {
  const Json body = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (body.contains(Json::json_pointer(pointer))) return body[Json::json_pointer(pointer)];
  ADD_FAILURE() << pointer << " is missing from " << response.status << " " << response.body;
  return nullptr;
}

std::string GetHeader(const HttpResponse& response, std::string_view name) {
  return std::string(FindHeader(response.headers, name).value_or(""));
}

testing::AssertionResult IsHttpError(const HttpResponse& response, int expected_status,
                                     std::string_view expected_substring) {
  if (response.status == expected_status && response.body.contains(expected_substring) &&
      GetHeader(response, "Content-Type") == "application/json" &&
      GetBodyField(response, "/code").is_string()) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << response.status << " " << response.body;
}

}  // namespace wakedb
