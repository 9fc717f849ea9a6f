// Wakes while a node runs two log streams, because a database that cannot flush blocks the trim.

#include "storage/manifest.h"
#include "tests/database/test_cluster.h"
#include "tests/support/forwarding_store.h"

namespace wakedb {
namespace {

TEST(StreamRotation, WakeDuringTheReleaseOfARetainedClaimSparesThePreviousStream) {
  TestClusterOptions options{.nodes_per_region = 1};
  options.database.idle_timeout = options.database.flush_interval = 2s;
  options.database.stream.max_retained_slots = 50;
  RunWithCluster(options, [](TestCluster& cluster) {
    const auto read_manifest = [&](const std::string& name) {
      return ReadManifest(cluster.GetBucket("us"), name, {kNoDeadline}).value().manifest;
    };
    const auto execute_sql = [&](const std::string& name, const std::string& sql) {
      return TestCluster::Client(cluster, "us-0", name).ExecuteSql({sql});
    };
    for (const std::string name : {"unflushed", "sleeping", "session"}) {
      ASSERT_OK(cluster.CallAdministration("us-0", &Administration::CreateDatabase, name,
                                           DatabaseSettings{}));
      ASSERT_OK(execute_sql(name, "CREATE TABLE items(value)"));
    }
    SleepFor(10s);
    const std::optional<Owner> retained_owner = read_manifest("sleeping").owner;
    ASSERT_TRUE(retained_owner);

    const std::string layer_prefix = "layers/" + read_manifest("unflushed").database_id.ToString();
    Future<TimePoint> release_time;
    cluster.GetBucket("us").SetInterceptor(
        [&](const InterceptedRequest& request, RequestBehavior& behavior) {
          if (IsPut(request, layer_prefix)) behavior.fault = StoreFault::kInternalError;
          if (!IsPut(request, "manifests/sleeping")) return;
          release_time.SetValue(GetTime());
          SleepFor(150ms);
        });
    // Its temporary table keeps the session's primary on the previous stream.
    TestCluster::Client session(cluster, "us-0", "session");
    ASSERT_OK(session.ExecuteSql({"CREATE TEMP TABLE session_items(value)"}));
    ASSERT_OK(execute_sql("unflushed", kInsertItem));
    bool is_finished = false;
    TaskGroup writer;
    writer.SpawnTask([&] {
      for (; !is_finished; SleepFor(20ms))
        ASSERT_OK(session.ExecuteSql({kInsertItem, "SELECT count(*) FROM session_items"}));
    });

    EXPECT_TRUE(release_time.WaitForValue(GetTime() + 1min));
    EXPECT_OK(execute_sql("sleeping", kCountItems));
    SleepFor(8s);
    is_finished = true;
    writer.JoinAll();
    cluster.GetBucket("us").SetInterceptor(nullptr);
    EXPECT_NE(read_manifest("sleeping").owner.value().stream_id, retained_owner->stream_id);
    EXPECT_EQ(read_manifest("session").owner.value().stream_id, retained_owner->stream_id);
  });
}

}  // namespace
}  // namespace wakedb
