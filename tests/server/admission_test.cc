// These tests run a node on the real runtime.

#include "runtime/real/real_runtime.h"
#include "runtime/sync.h"
#include "store/memory_store.h"
#include "store/scheduled_store.h"
#include "tests/server/node_fixture.h"
#include "tests/support/saturation.h"

namespace wakedb {
namespace {

// Runs `function` while other tenants always have started work waiting in `work_class`.
void RunWhileSaturated(WorkClass work_class, const std::function<void()>& function) {
  bool is_finished = false;
  TaskGroup tenants;
  for (uint64_t tenant = 1; tenant <= 8; ++tenant) {
    const WorkScope scope({work_class, TenantId{tenant}});
    tenants.SpawnTask([&] {
      for (; !is_finished; YieldFiber()) ExceedAdmissionSlice();
    });
  }
  YieldFiber();
  function();
  is_finished = true;
}

auto StartLoopbackNode(NodeOptions options) {
  options.node_id = "node";
  options.region = "us";
  options.http.address = options.peers.listen_address = {"127.0.0.1", 0};
  options.peers.cluster_secret = "cluster secret of the tests";
  return StartNode(options, {.default_store = CreateScheduledStore(CreateMemoryStore("local"))});
}

auto StartInsecureNode(Duration admission_timeout) {
  NodeOptions options;
  options.authentication.is_insecure_dev = true;
  options.database.admission_timeout = admission_timeout;
  options.database.idle_transaction_timeout = 1h;
  return StartLoopbackNode(options);
}

TEST(Admission, SaturatedNodeRefusesOnlyNewQueries) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    const auto node = StartInsecureNode(/*admission_timeout=*/50ms);
    ASSERT_OK(node);
    const auto client = CreateHttpClient({.address = (*node)->GetHttpAddress()}).value();
    const auto send_request = [&](const HttpRequest& request) {
      return client->SendRequest(request, GetTime() + 60s).value();
    };
    const auto execute_sql = [&](std::string_view sql, const Json& baton = nullptr) {
      return send_request(
          {"POST", "/db/shop/v2/pipeline", {}, MakePipeline({MakeExecute(sql)}, baton).dump()});
    };
    // With this timeout, a busy machine can cause a refusal too.
    const auto execute_with_retries = [&](std::string_view sql) {
      HttpResponse response = execute_sql(sql);
      while (response.status == 429) response = execute_sql(sql);
      return response;
    };
    ASSERT_EQ(send_request({"PUT", "/admin/v1/databases/shop"}).status, 201);
    ASSERT_EQ(execute_with_retries("CREATE TABLE t(n)").status, 200);
    const Json bound_baton = GetBodyField(execute_with_retries("CREATE TEMP TABLE u(n)"), "/baton");
    const Json unbound_baton = GetBodyField(execute_with_retries("SELECT 1"), "/baton");

    RunWhileSaturated(WorkClass::kCommit, [&] {
      for (const Json& baton : {Json(), unbound_baton}) {
        const HttpResponse response = execute_sql("INSERT INTO t VALUES (1)", baton);
        EXPECT_TRUE(IsHttpError(response, 429, "has no CPU time for the query"));
        EXPECT_EQ(GetHeader(response, "Retry-After"), "1");
      }
      EXPECT_EQ(execute_sql("INSERT INTO t VALUES (10)", bound_baton).status, 200);
      EXPECT_EQ(send_request({"GET", "/healthz"}).status, 200);
    });
    EXPECT_EQ(GetBodyField(execute_with_retries("SELECT sum(n) FROM t"),
                           "/results/0/response/result/rows/0/0/value"),
              "10");
  });
}

HttpResponse PostPipeline(HttpClient& client, std::string_view body) {
  return client.SendRequest({"POST", "/db/shop/v2/pipeline", {}, body}, kNoDeadline).value();
}

// Sends `body` while 1,000 reads of the same database wait for admission.
void ExpectResponseAheadOfQueue(HttpClient& client, std::string_view body, int expected_status) {
  size_t queued_count = 0;
  bool is_finished = false;
  TaskGroup queries;
  for (; queued_count < 1000; ++queued_count) {
    queries.SpawnTask([&] {
      const WorkScope scope({WorkClass::kRead, MakeTenantId("shop")});
      GetRuntime().WaitForAdmission(kNoDeadline);
      --queued_count;
      if (!is_finished) ExceedAdmissionSlice();
    });
  }
  EXPECT_EQ(PostPipeline(client, body).status, expected_status);
  is_finished = true;
  EXPECT_GT(queued_count, 10);
}

TEST(Admission, UnauthorizedRequestDoesNotEnterTheQueueOfItsDatabase) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    const PemKeyPair keys = GenerateKeyPair();
    NodeOptions options;
    options.authentication.public_keys = ParsePublicKeys(keys.public_key).value();
    options.database.admission_timeout = 1h;
    const auto node = StartLoopbackNode(options);
    ASSERT_OK(node);
    const auto client = CreateHttpClient({.address = (*node)->GetHttpAddress()}).value();

    const std::string body = MakePipeline({MakeExecute("SELECT 1")}).dump();
    ExpectResponseAheadOfQueue(*client, body, /*expected_status=*/401);
  });
}

TEST(Admission, OpenTransactionDoesNotEnterTheQueueOfItsDatabase) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    const auto node = StartInsecureNode(/*admission_timeout=*/1h);
    ASSERT_OK(node);
    const auto client = CreateHttpClient({.address = (*node)->GetHttpAddress()}).value();
    ASSERT_OK(client->SendRequest({"PUT", "/admin/v1/databases/shop"}, kNoDeadline));
    const Json baton =
        GetBodyField(PostPipeline(*client, MakePipeline({MakeExecute("BEGIN")}).dump()), "/baton");
    const std::string body = MakePipeline({MakeExecute("COMMIT")}, baton).dump();
    RunWhileSaturated(WorkClass::kCommit, [&] {
      RunWhileSaturated(WorkClass::kRead, [&] {
        EXPECT_EQ(GetBodyField(PostPipeline(*client, body), "/results/0/type"), "ok");
      });
    });
  });
}

TEST(Admission, NodeAnswersOnlyMonitoringPastItsConnectionLimit) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    NodeOptions options;
    options.http.max_connection_count = 0;
    const auto node = StartLoopbackNode(options);
    ASSERT_OK(node);
    const auto client = CreateHttpClient({.address = (*node)->GetHttpAddress()}).value();
    for (const char* path : {"/healthz", "/metrics"})
      EXPECT_EQ(client->SendRequest({"GET", path}, kNoDeadline).value().status, 200);
    EXPECT_TRUE(IsHttpError(PostPipeline(*client, "{}"), 503, "limit of 0 connections"));
  });
}

}  // namespace
}  // namespace wakedb
