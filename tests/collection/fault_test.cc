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
    CheckDatabase(name);
    if (choice == 0) return DeleteDatabase(name);
    for (int index = 0; index < 3; ++index) {
      ASSERT_OK(RetryOperation([&] {
        auto token = choice < 3 ? fixture_.UpdateAllRows(name) : fixture_.UpdateRow(name);
        if (token.HasError(ErrorCode::kOutcomeUnknown)) ++unknown_write_counts_[name];
        return token;
      }));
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
    for (const auto& [name, points] : histories_) CheckDatabase(name);
    EXPECT_GT(restore_count_, 0);
  }

 private:
  struct RestorePoint {
    CommitToken token;
    std::string file;
    // A time at which it was still the latest commit.
    TimePoint current_time = GetTime();
  };

  void RecordRestorePoint(const std::string& name) {
    RestorePoint point;
    ASSERT_OK_AND_ASSIGN(
        point.file, RetryOperation([&] { return fixture_.ExportDatabase(name, &point.token); }));
    histories_[name].push_back(std::move(point));
  }

  // Only a write with an unknown outcome may commit after the last restore point, and only once.
  void CheckDatabase(const std::string& name) {
    std::vector<RestorePoint>& points = histories_[name];
    ASSERT_NO_FATAL_FAILURE(RecordRestorePoint(name));
    const RestorePoint& previous = points[points.size() - 2];
    ASSERT_EQ(points.back().token.database_id, previous.token.database_id);
    const Lsn late_write_count = points.back().token.lsn - previous.token.lsn;
    ASSERT_LE(late_write_count, unknown_write_counts_[name]);
    unknown_write_counts_[name] -= late_write_count;
    ASSERT_TRUE(late_write_count > 0 || points.back().file == previous.file) << name;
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
  std::map<std::string, uint64_t> unknown_write_counts_;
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
