#pragma once

#include <absl/strings/str_split.h>

#include "database/backup/backup_log_reader.h"
#include "log/segment.h"
#include "storage/layer_key.h"
#include "store/partitioned_keys.h"
#include "tests/collection/collection_fixture.h"

namespace wakedb {

// A segment and the requests before it.
inline constexpr Duration kMaxLag = 4s;

// Nothing is flushed, put to sleep, scanned or collected unless a test asks for it.
inline TestClusterOptions MakeQuietOptions() {
  TestClusterOptions options{.nodes_per_region = 2, .has_backup_store = true};
  options.database.flush_interval = options.database.idle_timeout = 24h;
  options.database.backup.scan_interval = 24h;
  options.database.collection.pass_interval = 24h;
  options.database.collection.stream_pass_interval = 24h;
  options.database.storage.max_write_set_memory_bytes = 64 * kKiB;
  return options;
}

inline TestClusterOptions MakeCollectingOptions() {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.nodes_per_region = 1;
  options.has_backup_store = true;
  options.database.backup.scan_interval = 5s;
  options.database.collection.pass_interval = 5s;
  return options;
}

class BackupFixture : public CollectionFixture {
 public:
  using CollectionFixture::CollectionFixture;

  Result<DatabaseStatus> RestoreBackup(const std::string& name, const BackupSelection& selection,
                                       const DatabaseSettings& settings = {}) {
    return cluster.CallAdministration("us-0", &Administration::RestoreBackup, name, selection,
                                      settings);
  }
  // Returns the last commit that a restore finds.
  Result<CommitToken> FindLastCommit(const std::string& name) {
    ASSIGN_OR_RETURN(const auto status,
                     RestoreBackup(fmt::format("copy-{}", ++copy_count_), {name}));
    return status.restored_commit->token;
  }
  // Compares a restore with `expected_file`.
  testing::AssertionResult HasBackup(const BackupSelection& selection,
                                     const std::string& expected_file) {
    const std::string name = fmt::format("copy-{}", ++copy_count_);
    const auto status = RestoreBackup(name, selection, {.allows_backup = false});
    return status ? HasContent(name, expected_file) : IsOk(status);
  }
  DatabaseStatus InspectDatabase(const std::string& name) {
    return cluster.CallAdministration("us-0", &Administration::InspectDatabase, name).value();
  }
  Status UpdateDatabase(const std::string& name, const DatabaseSettings& settings) {
    RETURN_IF_ERROR(
        cluster.CallAdministration("us-0", &Administration::UpdateDatabase, name, settings));
    return {};
  }
  Result<JobId> PurgeDatabase(const std::string& name) {
    ASSIGN_OR_RETURN(const auto jobs, cluster.CallAdministration(
                                          "us-0", &Administration::DeleteAndPurgeDatabase, name));
    return jobs.at(0).id;
  }
  bool IsJobRunning(JobId id) {
    return cluster.CallAdministration("us-0", &Administration::InspectJob, id)->IsRunning();
  }

  PathSet ListBackupPaths(const std::string& prefix) {
    PathSet paths;
    for (const auto listing = ListPartitionedPaths(*backup_store, prefix, "", 9999, {kNoDeadline});
         const ObjectInfo& object : listing->objects)
      paths.insert(object.key);
    return paths;
  }
  int CountBackupChunks(DatabaseId database_id) {
    int count = 0;
    for (const std::string& path : ListBackupPaths("backup-logs/")) {
      if (path.ends_with("-receipt")) continue;
      const std::vector<std::string> components = absl::StrSplit(path, '/');
      const StreamId log_id = *StreamId::ParseHex(components[1]);
      const SlotNumber slot = std::stoull(components[2]);
      const auto object =
          backup_store->GetObject(MakeBackupSegmentKey(log_id, slot), {}, {kNoDeadline});
      if (!object) continue;
      const SlotContent segment = DecodeSlot(object->bytes, log_id, slot);
      for (size_t index = 0; index < segment.header.chunks.size(); ++index) {
        count += segment.header.directory[index].database_id == database_id &&
                 DecodeChunk(segment, index);
      }
    }
    return count;
  }

  MemoryStore& backup_bucket = *cluster.GetBackupStore();
  const std::shared_ptr<ObjectStore> backup_store = CreateScheduledStore(cluster.GetBackupStore());

 private:
  int copy_count_ = 0;
};

inline void RunWithBackups(const TestClusterOptions& options,
                           const std::function<void(BackupFixture&)>& test) {
  RunWithCluster(options, [&](TestCluster& cluster) {
    BackupFixture fixture(cluster);
    test(fixture);
  });
}

// Holds back the PUTs with `key_part` until the result gets a value.
inline std::shared_ptr<Future<bool>> HoldPuts(MemoryStore& bucket, const std::string& key_part) {
  auto release = std::make_shared<Future<bool>>();
  bucket.SetInterceptor([=](const InterceptedRequest& request, RequestBehavior&) {
    if (IsPut(request, key_part)) release->WaitForValue();
  });
  return release;
}

}  // namespace wakedb
