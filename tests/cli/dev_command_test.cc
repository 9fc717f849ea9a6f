#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "tests/cli/process_helpers.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace wakedb {
namespace {

bool IsServing(const nlohmann::json& process) {
  return SendToUrl(process["url"], {"GET", "/healthz"}).status != 0;
}

class DevCommandTest : public testing::Test {
 public:
  void SpawnDev(const std::string& regions, const std::string& serve_flag = "--threads=1") {
    dev = ChildProcess::Spawn(
              {WAKEDB_EXECUTABLE, "dev", "--data-dir", directory.GetPath(), "--base-port=0",
               "--region-rtt-ms=5", "--regions", regions, "--", serve_flag},
              log_path)
              .value();
  }

  bool StartCluster() {
    SpawnDev("us,eu");
    WaitUntil([&] { return exists(cluster_path) || dev->PollExitCode(); });
    cluster = nlohmann::json::parse(std::ifstream(cluster_path), nullptr, false);
    return cluster.is_object();
  }

  std::string ReadLog() const {
    return (std::ostringstream() << std::ifstream(log_path).rdbuf()).str();
  }

  TemporaryDirectory directory;
  std::filesystem::path cluster_path = directory.GetPath() / "cluster.json";
  std::filesystem::path log_path = directory.GetPath() / "dev.log";
  std::unique_ptr<ChildProcess> dev;
  nlohmann::json cluster;
};

TEST_F(DevCommandTest, SurvivesKilledNodeAndKeepsDataAcrossRuns) {
  RunOnRealRuntime({}, [&] {
    ASSERT_TRUE(StartCluster()) << ReadLog();
    ASSERT_EQ(cluster["nodes"].size(), 2);
    EXPECT_EQ(SendToUrl(cluster["store"]["url"], {"PUT", "/wakedb-eu/key", {}, "x"}).status, 200);
    EXPECT_EQ(SendToUrl(cluster["store"]["url"], {"GET", "/_stats", {{"Host", "a.test"}}}).status,
              403);

    const nlohmann::json node = cluster["nodes"][1];
    kill(node["pid"], SIGKILL);
    ASSERT_TRUE(WaitUntil([&] { return ReadLog().contains("eu-1 exited"); }));
    ASSERT_OK_AND_ASSIGN(auto restarted_node, ChildProcess::Spawn(node["argv"], log_path));
    EXPECT_TRUE(WaitUntil([&] { return IsServing(node); }));
    restarted_node.reset();

    kill(cluster["nodes"][0]["pid"], SIGSTOP);
    kill(cluster["store"]["pid"], SIGSTOP);
    dev->SendSignal(SIGINT);
    EXPECT_EQ(WaitForExit(*dev), 0);
    EXPECT_FALSE(IsServing(cluster["nodes"][0]) || IsServing(cluster["store"]));

    ASSERT_TRUE(StartCluster()) << ReadLog();
    EXPECT_EQ(SendToUrl(cluster["store"]["url"], {"GET", "/wakedb-eu/key"}).body, "x");
    dev->SendSignal(SIGKILL);
    EXPECT_TRUE(WaitUntil([&] {
      return !IsServing(cluster["store"]) && std::ranges::none_of(cluster["nodes"], IsServing);
    }));
  });
}

TEST_F(DevCommandTest, ExplainsStartupFailures) {
  RunOnRealRuntime({}, [&] {
    SpawnDev("us", "--misspelled");
    EXPECT_EQ(WaitForExit(*dev), 1);
    EXPECT_THAT(ReadLog(), testing::ContainsRegex("us-1 exited.*--misspelled"));
    SpawnDev("eu,us");
    EXPECT_EQ(WaitForExit(*dev), 1);
    EXPECT_THAT(ReadLog(), testing::HasSubstr("us as its first region"));
  });
}

}  // namespace
}  // namespace wakedb
