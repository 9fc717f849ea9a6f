// Random writes, forks, restores and deletions on the faulty store, beside node faults.

#include "database/retry.h"
#include "tests/collection/collection_fixture.h"

namespace wakedb {
namespace {

constexpr Duration kRetentionPeriod = 60s;
// A commit's time comes from its primary's clock, so a slow clock shortens retention by this much.
constexpr Duration kMaxClockLag = 10s;
constexpr int kNameCount = 4;

std::string MakeName(uint64_t index) { return fmt::format("db{}", index % kNameCount); }

template <typename Attempt>
auto RetryOperation(Attempt attempt) {
  return RetryUntilDeadline(GetTime() + 5min, ErrorCode::kTimeout, attempt);
}

class FaultWorkload {
 public:
  explicit FaultWorkload(CollectionFixture& fixture) : fixture_(fixture) {}

  void RunStep() {
    const std::string name = MakeName(GenerateRandom());
    if (!histories_.contains(name)) return CreateOrRestore(name);
    const uint64_t choice = GenerateRandom() % 12;
    ASSERT_TRUE(fixture_.HasContent(name, histories_[name].back().file));
    if (choice == 0) return DeleteDatabase(name);
    histories_[name].back().current_time = GetTime();
    for (int index = 0; index < 3; ++index) {
      ASSERT_OK(RetryOperation(
          [&] { return choice < 3 ? fixture_.UpdateAllRows(name) : fixture_.UpdateRow(name); }));
      SleepFor(AddJitter(800ms));
    }
    RecordRestorePoint(name);
  }

  void DeleteDatabase(const std::string& name) {
    const Status deleted = RetryOperation([&] { return fixture_.DeleteDatabase(name); });
    ASSERT_TRUE(deleted || deleted.HasError(ErrorCode::kNotFound)) << deleted.error().message;
    histories_.erase(name);
  }

  void CheckAllDatabases() {
    for (const auto& [name, points] : histories_) {
      EXPECT_TRUE(fixture_.HasContent(name, points.back().file));
    }
    EXPECT_GT(restore_count_, 0);
  }

 private:
  struct RestorePoint {
    CommitToken token;
    std::string file;
    // A time at which it was still the latest commit.
    TimePoint current_time = kNoDeadline;
  };

  void RecordRestorePoint(const std::string& name) {
    RestorePoint point;
    ASSERT_OK_AND_ASSIGN(
        point.file, RetryOperation([&] { return fixture_.ExportDatabase(name, &point.token); }));
    histories_[name].push_back(std::move(point));
  }

  void CreateOrRestore(const std::string& name) {
    if (histories_.empty()) {
      std::ignore = RetryOperation([&] { return fixture_.CreateDatabase(name); });
      ASSERT_OK(RetryOperation([&] {
        return fixture_.ExecuteSql(name, "CREATE TABLE IF NOT EXISTS items AS SELECT 0 AS value");
      }));
      return RecordRestorePoint(name);
    }
    const auto& [source, points] =
        *std::next(histories_.begin(), GenerateRandom() % histories_.size());
    const RestorePoint& point = points[GenerateRandom() % points.size()];
    const auto forked =
        RetryOperation([&] { return fixture_.ForkDatabase(name, {source, point.token}); });
    if (forked.HasError(ErrorCode::kInvalidArgument)) {
      ASSERT_LT(point.current_time, GetTime() - (kRetentionPeriod - kMaxClockLag))
          << forked.error().message;
      return;
    }
    ASSERT_TRUE(forked || forked.HasError(ErrorCode::kAlreadyExists)) << forked.error().message;
    ++restore_count_;
    ASSERT_TRUE(fixture_.HasContent(name, point.file));
    RecordRestorePoint(name);
  }

  CollectionFixture& fixture_;
  std::map<std::string, std::vector<RestorePoint>> histories_;
  size_t restore_count_ = 0;
};

// Spares us-0, which runs the client's calls.
void InjectNodeFault(TestCluster& cluster) {
  const std::string node_id = fmt::format("us-{}", 1 + GenerateRandom() % 2);
  SimulatedProcess& process = cluster.GetProcess(node_id);
  const uint64_t choice = GenerateRandom() % 4;
  if (choice == 0) {
    process.Kill();
    SleepFor(AddJitter(10s));
    cluster.StartNode(node_id);
  } else if (choice == 1) {
    process.SetPaused(true);
    SleepFor(AddJitter(kRetentionPeriod));
    process.SetPaused(false);
  } else {
    const Duration offset = choice == 2 ? -kMaxClockLag : 2min;
    process.ShiftWallClock(offset);
    SleepFor(AddJitter(10s));
    process.ShiftWallClock(-offset);
  }
  SleepFor(AddJitter(5s));
}

class CollectionUnderFaults : public testing::TestWithParam<int> {};

TEST_P(CollectionUnderFaults, KeepsEveryDatabaseAndRestorePointAndLeavesNoGarbage) {
  TestClusterOptions options = MakeShortPeriodOptions();
  options.store_profile = "faulty";
  options.database.collection.retention_period = kRetentionPeriod;
  const auto test = [](CollectionFixture& fixture) {
    FaultWorkload workload(fixture);
    bool is_finished = false;
    TaskGroup faults;
    faults.SpawnTask([&] {
      while (!is_finished) InjectNodeFault(fixture.cluster);
    });
    for (int step = 0; step < 120 && !HasFailure(); ++step) workload.RunStep();
    is_finished = true;
    faults.JoinAll();
    if (HasFailure()) return;
    fixture.bucket.SetProfile("standard");
    WaitForCollection();
    workload.CheckAllDatabases();
    for (int index = 0; index < kNameCount; ++index) workload.DeleteDatabase(MakeName(index));
    WaitForCollection();
    fixture.ExpectNoDatabaseObjects();
  };
  RunWithFixture(test, options, GetParam() + 100 * GTEST_FLAG_GET(random_seed));
}

// --gtest_random_seed=N selects another set of seeds.
INSTANTIATE_TEST_SUITE_P(Seeds, CollectionUnderFaults, testing::Range(1, 9));

}  // namespace
}  // namespace wakedb
