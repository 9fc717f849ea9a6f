#include "cli/dev/cluster_plan.h"
#include "runtime/sync.h"
#include "tests/cli/process_helpers.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace wakedb {
namespace {

std::string MakeBody(size_t writer_index, int version) {
  return fmt::format("{:x>9000}{:y>9000}", writer_index, version);
}

TEST(StoreCommand, KeepsAcknowledgedWritesAcrossSigkill) {
  const TemporaryDirectory directory;
  ASSERT_OK_AND_ASSIGN(
      const ClusterPlan plan,
      PlanCluster({.data_directory = directory.GetPath(), .base_port = 0}, WAKEDB_EXECUTABLE));
  const std::string url = plan.store.GetUrl();
  std::vector<int> acknowledged_versions(16);
  RunOnRealRuntime({}, [&] {
    for (int round = 0; round < 8; ++round) {
      ASSERT_OK_AND_ASSIGN(auto store,
                           ChildProcess::Spawn(plan.store.argv, directory.GetPath() / "log"));
      ASSERT_TRUE(WaitUntil([&] { return SendToUrl(url, {"GET", "/_stats"}).status == 200; }));
      for (size_t index = 0; index < acknowledged_versions.size(); ++index) {
        const int version = acknowledged_versions[index];
        const std::string body = SendToUrl(url, {"GET", fmt::format("/wakedb-us/{}", index)}).body;
        ASSERT_TRUE(round == 0 || body == MakeBody(index, version) ||
                    body == MakeBody(index, version + 1));
      }
      TaskGroup writers;
      for (size_t index = 0; index < acknowledged_versions.size(); ++index) {
        writers.SpawnTask([&, index] {
          const std::string target = fmt::format("/wakedb-us/{}", index);
          int& version = acknowledged_versions[index];
          while (SendToUrl(url, {"PUT", target, {}, MakeBody(index, version + 1)}).status == 200)
            ++version;
        });
      }
      const int min_version = std::ranges::min(acknowledged_versions);
      EXPECT_TRUE(
          WaitUntil([&] { return std::ranges::min(acknowledged_versions) > min_version + 5; }));
      store.reset();
    }
  });
}

}  // namespace
}  // namespace wakedb
