#include "tests/collection/collection_fixture.h"

#include <absl/strings/str_split.h>

#include "database/common/retry.h"
#include "log/segment.h"
#include "storage/layer_key.h"
#include "store/partitioned_keys.h"

namespace wakedb {

TestClusterOptions MakeShortPeriodOptions() {
  TestClusterOptions options;
  options.database.collection = {.retention_period = 20s,
                                 .grace_period = 5s,
                                 .creation_timeout = 40s,
                                 .step_interval = 10ms,
                                 .pass_interval = 1s,
                                 .stream_pass_interval = 5s};
  options.database.flush_interval = 1s;
  options.database.idle_timeout = 8s;
  options.database.ownership_timeout = 9s;
  options.database.storage.max_write_set_memory_bytes = 64 * kKiB;
  return options;
}

Result<CommitToken> CollectionFixture::CreateDatabase(const std::string& name) {
  RETURN_IF_ERROR(cluster.CallAdministration("us-0", &Administration::CreateDatabase, name,
                                             DatabaseSettings{}));
  return ExecuteSql(name,
                    "CREATE TABLE items AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 "
                    "FROM n WHERE i < 40) SELECT randomblob(3000) AS value FROM n");
}

Result<CommitToken> CollectionFixture::UpdateRow(const std::string& name) {
  return ExecuteSql(name, fmt::format("UPDATE items SET value = randomblob(3000) WHERE rowid = {}",
                                      1 + GenerateRandom() % 40));
}

Result<CommitToken> CollectionFixture::UpdateAllRows(const std::string& name) {
  return ExecuteSql(name, "UPDATE items SET value = randomblob(3000)");
}

Status CollectionFixture::ReplaceAllLayers(const std::string& name) {
  RETURN_IF_ERROR(UpdateAllRows(name));
  RETURN_IF_ERROR(ExecuteSql(name, "VACUUM"));
  return {};
}

Result<CommitToken> CollectionFixture::ExecuteSql(const std::string& name, const std::string& sql) {
  ASSIGN_OR_RETURN(const auto result, TestCluster::Client(cluster, "us-0", name).ExecuteSql({sql}));
  return result.response.token;
}

Result<DatabaseStatus> CollectionFixture::ForkDatabase(const std::string& name,
                                                       const ForkSource& source) {
  return cluster.CallAdministration("us-0", &Administration::ForkDatabase, name, source,
                                    DatabaseSettings{});
}

Result<std::string> CollectionFixture::ExportDatabase(const std::string& name, CommitToken* token) {
  std::string file;
  const auto on_start = [&](uint64_t, const CommitToken& exported_token) {
    if (token != nullptr) *token = exported_token;
    return Status();
  };
  const auto append_bytes = [&](std::string_view bytes) {
    file += bytes;
    return Status();
  };
  RETURN_IF_ERROR(cluster.CallAdministration("us-0", &Administration::ExportDatabase, name,
                                             on_start, append_bytes, /*is_raw=*/true));
  return file;
}

Status CollectionFixture::SleepDatabase(const std::string& name) {
  return cluster.CallAdministration("us-0", &Administration::SleepDatabase, name, CacheDrop::kAll);
}

Status CollectionFixture::DeleteDatabase(const std::string& name) {
  return cluster.CallAdministration("us-0", &Administration::DeleteDatabase, name);
}

testing::AssertionResult CollectionFixture::HasContent(const std::string& name,
                                                       const std::string& expected_file) {
  const auto file = RetryUntilDeadline(GetTime() + 2min, ErrorCode::kTimeout,
                                       [&] { return ExportDatabase(name); });
  if (!file) return testing::AssertionFailure() << name << ": " << file.error().message;
  return testing::AssertionResult(*file == expected_file) << "content of " << name;
}

Manifest CollectionFixture::GetManifest(const std::string& name) {
  return ReadManifest(*store, name, {kNoDeadline}).value().manifest;
}

PathSet CollectionFixture::ListPaths(const std::string& prefix) {
  const auto listing = ListPartitionedPaths(*store, prefix, "", 100000, {kNoDeadline});
  PathSet paths;
  for (const ObjectInfo& object : listing.value().objects) paths.insert(object.key);
  return paths;
}

PathSet CollectionFixture::ListLivePaths(const std::vector<std::string>& names) {
  PathSet paths;
  for (const std::string& name : names) {
    const Manifest manifest = GetManifest(name);
    for (const LayerInfo& layer : manifest.snapshot.layers) paths.insert(MakeLayerPath(layer.id));
  }
  return paths;
}

void CollectionFixture::ExpectNoDatabaseObjects() {
  for (const char* prefix : {"layers/", "pins/", "databases/", "packs/", "tree-packs/", "deleted/",
                             "purge-hints/", "restorable/"}) {
    EXPECT_EQ(ListPaths(prefix), PathSet());
  }
}

int CollectionFixture::CountReadableChunks(DatabaseId database_id) {
  int count = 0;
  for (const std::string& path : ListPaths("log/")) {
    const auto object = store->GetObject(MakePartitionedKey(path), {}, {kNoDeadline});
    if (!object) continue;
    const std::vector<std::string> components = absl::StrSplit(path, '/');
    SlotContent slot =
        DecodeSlot(object->bytes, *StreamId::ParseHex(components[1]), std::stoull(components[2]));
    std::vector<SlotContent> segments = TakeSegmentCopies(slot);
    segments.push_back(std::move(slot));
    for (const SlotContent& segment : segments) {
      for (size_t index = 0; index < segment.header.chunks.size(); ++index) {
        count += segment.header.directory[index].database_id == database_id &&
                 DecodeChunk(segment, index);
      }
    }
  }
  return count;
}

Result<Job> CollectionFixture::WaitForJob(JobId id) {
  for (const TimePoint deadline = GetTime() + 10min;; SleepFor(1s)) {
    Result<Job> job = cluster.CallAdministration("us-0", &Administration::InspectJob, id);
    if (job && !job->IsRunning()) return job;
    if (GetTime() < deadline) continue;
    return MakeError(ErrorCode::kTimeout, "job {} has not ended: {}", id.ToString(),
                     job ? job->last_error : job.error().message);
  }
}

void CollectionFixture::HoldRequests(StoreOperation operation, const std::string& key_part,
                                     std::optional<StorePriority> priority) {
  held_ = std::make_shared<Future<bool>>();
  released_ = std::make_shared<Future<bool>>();
  bucket.SetInterceptor([operation, key_part, priority, held = held_, released = released_](
                            const InterceptedRequest& request, RequestBehavior&) {
    if (request.operation != operation || !request.key.contains(key_part)) return;
    if (priority && request.priority != *priority) return;
    held->SetValue(true);
    released->WaitForValue();
  });
}

void CollectionFixture::WaitForHeldRequest() const {
  ASSERT_NE(held_->WaitForValue(GetTime() + 10min), nullptr);
}

void CollectionFixture::ReleaseRequests() { released_->SetValue(true); }

void RunWithFixture(const std::function<void(CollectionFixture&)>& test,
                    const TestClusterOptions& options, uint64_t seed) {
  const auto run_test = [&](TestCluster& cluster) {
    CollectionFixture fixture(cluster);
    test(fixture);
  };
  RunWithCluster(options, run_test, seed);
}

}  // namespace wakedb
