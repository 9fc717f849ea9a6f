#include "base/envelope.h"
#include "storage/database_file.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

// The magic number and version, which envelopes of any payload size have in common.
std::string MakeEnvelopePrefix(const ObjectFormat& format) {
  const std::string first = EncodeEnvelope(format, "a");
  const std::string second = EncodeEnvelope(format, "bc");
  return {first.begin(), std::ranges::mismatch(first, second).in1};
}

Status RunEveryLayerWriter(TestCluster& cluster) {
  std::string file = MakeEmptyDatabaseFile(4096);
  const ByteSource source = [&](std::span<char> buffer) -> Result<size_t> {
    const size_t size = file.copy(buffer.data(), buffer.size());
    file.erase(0, size);
    return size;
  };
  RETURN_IF_ERROR(cluster.CallAdministration("us-1", &Administration::ImportDatabase, "db", source,
                                             DatabaseSettings{}));
  ASSIGN_OR_RETURN(
      const QueryResult result,
      cluster.ExecuteSql("us-1", {"CREATE TABLE items(value)", kInsertBulk, kInsertItem}));
  RETURN_IF_ERROR(cluster.ExecuteSql("us-1", {kInsertItem}));
  const std::string& owner_id = result.response.node_id;
  cluster.KillNode(owner_id);
  cluster.StartNode(owner_id);
  RETURN_IF_ERROR(cluster.CallAdministration("us-1", &Administration::ForkDatabase, "fork",
                                             ForkSource{"db", result.response.token},
                                             DatabaseSettings{}));
  RETURN_IF_ERROR(cluster.ExecuteSql("us-1", {kInsertItem}));
  return cluster.CallAdministration("us-1", &Administration::SleepDatabase, "db", false);
}

TEST(MixedCluster, StoresVersion2OnlyIfEveryNodeReadsIt) {
  for (const FormatLevel lowest_level : {FormatLevel::kV1, FormatLevel::kV2}) {
    TestClusterOptions options;
    options.database.storage.max_write_set_memory_bytes = 64 * kKiB;
    options.get_format_level = [&](const std::string& node_id) {
      return node_id == "us-0" ? lowest_level : FormatLevel::kV2;
    };
    for (const ObjectFormat& format : {ObjectFormat{"WKLY", 2}, ObjectFormat{"WKMF", 2}}) {
      const std::string prefix = MakeEnvelopePrefix(format);
      std::vector<std::string> version_2_keys;
      RunWithCluster(options, [&](TestCluster& cluster) {
        cluster.GetBucket("us").SetInterceptor([&](const InterceptedRequest& request, auto&) {
          if (IsPut(request, "") && request.bytes->contains(prefix))
            version_2_keys.emplace_back(request.key);
        });
        EXPECT_OK(RunEveryLayerWriter(cluster));
      });
      EXPECT_EQ(version_2_keys.empty(), lowest_level == FormatLevel::kV1)
          << testing::PrintToString(version_2_keys);
    }
  }
}

}  // namespace
}  // namespace wakedb
