#include "cluster/placement.h"

#include <map>

#include "tests/support/assertions.h"

namespace wakedb {
namespace {

TEST(Placement, IsBalancedAndMovesOnlyDatabasesOfRemovedNode) {
  const std::vector<std::string> all_nodes = {"node0", "node1", "node2", "node3"};
  const std::vector<std::string> remaining_nodes = {"node2", "node1", "node0"};
  std::map<std::string, int> database_counts;
  for (int index = 0; index < 40'000; ++index) {
    const std::string name = fmt::format("db{}", index);
    const std::string& node = *SelectPlacement(all_nodes, name);
    ++database_counts[node];
    ASSERT_TRUE(node == "node3" || node == *SelectPlacement(remaining_nodes, name));
  }
  for (const std::string& node : all_nodes) EXPECT_NEAR(database_counts[node], 10'000, 400);
}

}  // namespace
}  // namespace wakedb
