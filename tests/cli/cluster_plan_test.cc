#include "cli/dev/cluster_plan.h"

#include "runtime/real/real_runtime.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

using testing::Contains;

TEST(ClusterPlan, UsesWorldDelaysUnlessFlatValueIsSet) {
  DevOptions options{.regions = {"world"}, .base_port = 0, .serve_arguments = {"--threads=3"}};
  ASSERT_OK_AND_ASSIGN(const ClusterPlan plan, PlanCluster(options, "wakedb"));
  ASSERT_EQ(plan.nodes.size(), 12);
  EXPECT_THAT(plan.nodes[0].argv, Contains("london=86"));
  EXPECT_THAT(plan.nodes[4].argv, Contains("virginia=86"));
  EXPECT_EQ(plan.nodes[0].argv.back(), "--threads=3");
  options.region_rtt_ms = 7;
  EXPECT_THAT(PlanCluster(options, "wakedb").value().nodes[0].argv, Contains("london=7"));
}

TEST(ClusterPlan, RejectsInvalidOptions) {
  const auto code = ErrorCode::kInvalidArgument;
  EXPECT_ERROR(PlanCluster({.regions = {"a", "a"}, .base_port = 0}, ""), code, "twice");
  EXPECT_ERROR(PlanCluster({.regions = {"../a"}, .base_port = 0}, ""), code, "region");
  EXPECT_ERROR(PlanCluster({.base_port = 65535}, ""), code, "too high");
  RunOnRealRuntime({}, [&] {
    ASSERT_OK_AND_ASSIGN(auto listener,
                         GetRuntime().GetNetwork().Listen({"127.0.0.1", 0}, [](auto) {}));
    EXPECT_ERROR(PlanCluster({.base_port = listener->GetAddress().port}, ""), code,
                 "already in use");
  });
}

}  // namespace
}  // namespace wakedb
