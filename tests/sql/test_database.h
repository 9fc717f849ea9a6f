#pragma once

#include "runtime/simulation/simulation.h"
#include "runtime/sync.h"
#include "sql/connection.h"
#include "storage/storage_engine.h"
#include "store/memory_store.h"
#include "tests/support/assertions.h"
#include "tests/support/result_collector.h"

namespace wakedb {

// A TransactionHost over the real storage engine and an in-memory bucket, without a log.
class TestDatabase final : public TransactionHost {
 public:
  // Imports `file_bytes` unless it is empty.
  explicit TestDatabase(std::string_view file_bytes = {}, uint32_t page_size = 4096,
                        const StorageOptions& options = {});
  ~TestDatabase();

  SnapshotRef BeginRead(bool may_write) override;
  Result<std::shared_ptr<WriteSet>> BeginWrite() override;
  Status CommitWrite(WriteSet& write_set) override;
  FormatLevel GetFormatLevel() const override { return format_level; }
  Status HandleStaleIndex(StaleIndexUse) override {
    ++stale_index_report_count;
    return {};
  }
  void ReportRebuildFailure(std::string_view index_name, std::string_view error_code) override {
    rebuild_failures.push_back(fmt::format("{} {}", index_name, error_code));
  }

  PageStore& GetPages() { return *pages_; }
  Lsn GetHeadLsn() { return pages_->GetHeadSnapshot()->GetCommit().lsn; }
  Status FlushTail();
  // Reopens the flushed database on an empty bucket, so that every page read fails.
  void LoseStoredObjects();
  // Reopens the flushed database with an empty cache. Each GET then takes kReadLatency.
  void DropCache();
  // Writes the wake packs. From then on, DropCache() fetches them before it returns.
  void StoreWakePacks();
  // Opens `base` with an empty cache, and starts to fetch the wake packs. `store` wraps
  // GetBucket().
  void ReopenWithPacks(ObjectStore& store, const StoredSnapshot& base,
                       const StorageOptions& options);
  const std::shared_ptr<MemoryStore>& GetBucket() const { return store_; }
  static constexpr char kName[] = "test";
  static constexpr Duration kReadLatency = 100ms;

  // If false, commits stay unconfirmed: writers see them and readers do not.
  bool publishes_commits = true;
  Status commit_status;
  FormatLevel format_level = FormatLevel::kNewest;
  size_t stale_index_report_count = 0;
  std::vector<std::string> rebuild_failures;
  size_t write_lock_count = 0;
  bool last_read_may_write = false;
  std::function<Duration()> draw_read_latency = [] { return kReadLatency; };
  // Counted from the first DropCache() on.
  size_t get_count = 0;
  size_t prefetch_get_count = 0;

 private:
  StorageOptions options_;
  bool has_packs_ = false;
  DatabaseId database_id_ = GenerateUniqueId();
  std::shared_ptr<MemoryStore> store_;
  std::shared_ptr<ObjectStore> empty_store_;
  std::unique_ptr<StorageEngine> engine_;
  std::shared_ptr<PageStore> pages_;
  Semaphore write_lock_{1};
};

// One connection with one session's state.
struct TestSession {
  explicit TestSession(TestDatabase& database, const SqlOptions& options = {},
                       uint64_t max_size_bytes = 64 * kGiB);

  Result<std::vector<StepResult>> TryProgram(const Program& program);
  // These fail the test if the program does not run. SQL errors are in the results.
  std::vector<StepResult> RunProgram(const Program& program);
  StepResult RunStep(const Step& step) { return RunProgram({{step}}).at(0); }
  StepResult RunSql(const std::string& sql) { return RunStep({.sql = sql}); }
  // These also fail the test on a SQL error.
  void RunScript(const std::string& sql);
  Value QueryValue(const std::string& sql);

  TestDatabase& database;
  std::unique_ptr<Connection> connection;
  PortableState state;
  bool is_read_only = false;
  StorePriority priority = StorePriority::kQuery;
  ByteSink result_sink;
  InputSource* inputs = nullptr;
};

// The speculative passes of this process.
double GetPassCount();

// Each page is one GET, so that rounds do not depend on the layout of the file.
StorageOptions MakePageGranularOptions(size_t page_size);

testing::AssertionResult HasStepError(const StepResult& result, std::string_view expected_code,
                                      std::string_view expected_substring = "");

}  // namespace wakedb

#define EXPECT_STEP_ERROR(...) EXPECT_TRUE(::wakedb::HasStepError(__VA_ARGS__))

// Like TEST, with the body on a fiber of a simulation.
#define SQL_TEST(suite, name)                                  \
  void Run##suite##name();                                     \
  TEST(suite, name) {                                          \
    RunSimulation(1, [](Simulation&) { Run##suite##name(); }); \
  }                                                            \
  void Run##suite##name()
