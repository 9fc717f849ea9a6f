#pragma once

#include <set>

#include "storage/manifest.h"
#include "store/scheduled_store.h"
#include "tests/database/test_cluster.h"

namespace wakedb {

using PathSet = std::set<std::string>;

// Periods of seconds instead of hours, and frequent flushes, bulk commits and compactions.
TestClusterOptions MakeShortPeriodOptions();

// Every call goes through node us-0.
class CollectionFixture {
 public:
  explicit CollectionFixture(TestCluster& test_cluster)
      : cluster(test_cluster), bucket(test_cluster.GetBucket("us")) {}

  // Creates a database with 40 rows of about one page each.
  Result<CommitToken> CreateDatabase(const std::string& name);
  Result<CommitToken> UpdateRow(const std::string& name);
  // A bulk commit.
  Result<CommitToken> UpdateAllRows(const std::string& name);
  // Rewrites every page, which drops every earlier layer.
  Status ReplaceAllLayers(const std::string& name);
  Result<CommitToken> ExecuteSql(const std::string& name, const std::string& sql);

  Result<DatabaseStatus> ForkDatabase(const std::string& name, const ForkSource& source);
  // The export verifies the database checksum.
  Result<std::string> ExportDatabase(const std::string& name, CommitToken* token = nullptr);
  Status SleepDatabase(const std::string& name);
  Status DeleteDatabase(const std::string& name);
  testing::AssertionResult HasContent(const std::string& name, const std::string& expected_file);

  // Returns the job once it has ended.
  Result<Job> WaitForJob(JobId id);

  Manifest GetManifest(const std::string& name);
  PathSet ListPaths(const std::string& prefix);
  // The paths of the layers that the manifests list.
  PathSet ListLivePaths(const std::vector<std::string>& names);
  void ExpectNoDatabaseObjects();
  // In the log, including the copies in summary slots.
  int CountReadableChunks(DatabaseId database_id);

  // Holds back the matching requests until ReleaseRequests().
  void HoldRequests(StoreOperation operation, const std::string& key_part,
                    std::optional<StorePriority> priority = std::nullopt);
  void WaitForHeldRequest() const;
  void ReleaseRequests();

  TestCluster& cluster;
  MemoryStore& bucket;
  // The same bucket, with retries.
  const std::shared_ptr<ObjectStore> store =
      CreateScheduledStore({std::shared_ptr<void>(), &bucket});

 private:
  std::shared_ptr<Future<bool>> held_;
  std::shared_ptr<Future<bool>> released_;
};

void RunWithFixture(const std::function<void(CollectionFixture&)>& test,
                    const TestClusterOptions& options = MakeShortPeriodOptions(),
                    uint64_t seed = 1);

// Long enough for every short period to pass, and for about 100 passes of each scan.
inline void WaitForCollection() { SleepFor(5min); }

}  // namespace wakedb
