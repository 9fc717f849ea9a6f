#pragma once

#include "tests/database/test_cluster.h"

namespace wakedb::transaction_fixture {

using Client = TestCluster::Client;

inline const std::string kInsertReturning = "INSERT INTO items(value) VALUES (0) RETURNING id";
inline const std::string kReadFirst = "SELECT value FROM items WHERE id = 1";
inline const std::string kReadSecond = "SELECT value FROM items WHERE id = 2";

// The items 1 and 2 have the value 0.
inline void RunWithItems(const std::function<void(TestCluster&)>& test,
                         TestClusterOptions options = {}) {
  options.nodes_per_region = 1;
  RunWithCluster(options, [&](TestCluster& cluster) {
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(cluster.ExecuteSql("us-0", {"INSERT INTO items VALUES (1, 0), (2, 0)"}));
    test(cluster);
  });
}

inline int64_t QueryInteger(Client& client, const std::vector<std::string>& statements,
                            const Freshness& freshness = {}) {
  const Result<QueryResult> result = client.ExecuteSql(statements, freshness);
  EXPECT_OK(result);
  return result ? result->GetInteger() : -1;
}

inline int64_t QueryInteger(TestCluster& cluster, const std::string& sql) {
  Client client(cluster, "us-0", "db");
  return QueryInteger(client, {sql});
}

inline std::string GetErrorCode(Client& client, const std::string& sql) {
  const Result<QueryResult> result = client.SendRequest({MakeProgram({sql})});
  return result ? result->steps.at(0).error_code : result.error().message;
}

// If it is, this waits for the idle timeout of the lock's transaction.
inline bool IsWriteLockHeld(TestCluster& cluster) {
  const TimePoint start_time = GetTime();
  EXPECT_OK(cluster.ExecuteSql("us-0", {"BEGIN IMMEDIATE", "ROLLBACK"}));
  return GetTime() - start_time > 1s;
}

inline void SetConcurrentMode(TestCluster& cluster) {
  ASSERT_OK(cluster.CallAdministration(
      "us-0", &Administration::UpdateDatabase, "db",
      DatabaseSettings{.transaction_mode = TransactionMode::kConcurrent}));
}

inline constexpr Duration kRoundTrip = 200ms;

// Makes the database concurrent, and gives "eu-0" a replica with rowids for `items`.
inline void WarmReplica(TestCluster& cluster) {
  SetConcurrentMode(cluster);
  for (int index = 0; index < 5; ++index) {
    Client client(cluster, "eu-0", "db");
    ASSERT_OK(client.ExecuteSql({"BEGIN IMMEDIATE", kInsertItem}));
    ASSERT_OK(client.ExecuteSql({"DELETE FROM items WHERE id > 2", "COMMIT"}));
    SleepFor(500ms);
  }
}

inline void RunWithReplica(const std::function<void(TestCluster&)>& test) {
  const auto warm_and_run = [&](TestCluster& cluster) {
    WarmReplica(cluster);
    test(cluster);
  };
  RunWithItems(warm_and_run, {.regions = {"us", "eu"}, .region_round_trip = kRoundTrip});
}

}  // namespace wakedb::transaction_fixture
