#include "database/common/statement_statistics.h"

#include "runtime/simulation/simulation.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

constexpr DatabaseId kDatabaseId{1, 1};

class StatementStatisticsTest : public testing::Test {
 protected:
  void RunWithStatistics(const std::function<void()>& test_body) {
    RunSimulation(1, [&](Simulation&) {
      statistics = std::make_unique<StatementStatistics>();
      test_body();
    });
  }

  void RecordExecution(const std::string& sql, Duration duration,
                       DatabaseId id = kDatabaseId) const {
    statistics->RecordStatement(id, sql, {GetTime(), duration, duration, 3, 0, true});
  }

  std::map<std::string, StatementTotals> GetTotals(DatabaseId id = kDatabaseId) const {
    const StatementList statements = statistics->ListStatements(id);
    return {statements.begin(), statements.end()};
  }

  std::unique_ptr<StatementStatistics> statistics;
};

TEST_F(StatementStatisticsTest, IsExactAtALowRateAndForSlowStatements) {
  RunWithStatistics([&] {
    for (int index = 0; index < 5000; ++index) {
      RecordExecution(fmt::format("SELECT /* a */ 'secret', {}", index), 2us);
      SleepFor(5ms);
    }
    for (int index = 0; index < 5000; ++index) RecordExecution("SELECT slow", 10ms);
    const auto totals = GetTotals();
    ASSERT_EQ(totals.size(), 2);
    for (const char* sql : {"SELECT ?, ?", "SELECT slow"}) {
      EXPECT_EQ(totals.at(sql).execution_count, 5000);
      EXPECT_EQ(totals.at(sql).rows_read, 15000);
      EXPECT_FALSE(totals.at(sql).is_estimate);
    }
    EXPECT_TRUE(GetTotals({2, 1}).empty());
  });
}

TEST_F(StatementStatisticsTest, EstimatesFastStatementsWithoutBias) {
  RunWithStatistics([&] {
    constexpr int kCount = 500'000;
    for (int index = 0; index < kCount; ++index) {
      RecordExecution("SELECT a", 20us);
      RecordExecution("SELECT b", index % 2 == 0 ? 50us : 150us);
    }
    for (const auto& [sql, mean_ms] : {std::pair("SELECT a", 0.02), {"SELECT b", 0.1}}) {
      const StatementTotals totals = GetTotals().at(sql);
      EXPECT_TRUE(totals.is_estimate);
      EXPECT_NEAR(totals.execution_count / kCount, 1, 0.1) << sql;
      EXPECT_NEAR(totals.duration_ms / kCount / mean_ms, 1, 0.1) << sql;
    }
  });
}

TEST_F(StatementStatisticsTest, AdmitsAFrequentStatementAmongSlowerUniqueOnes) {
  RunWithStatistics([&] {
    for (int index = 0; index < 5000; ++index) {
      RecordExecution(fmt::format("SELECT column{}", index), 50ms);
      if (index >= 1000) RecordExecution("SELECT frequent", 10ms);
    }
    EXPECT_EQ(GetTotals().size(), StatementStatistics::kMaxStatementsPerDatabase);
    EXPECT_GT(GetTotals()["SELECT frequent"].execution_count, 3900);
  });
}

TEST_F(StatementStatisticsTest, KeepsTwoPeriods) {
  RunWithStatistics([&] {
    RecordExecution("SELECT old", 1s);
    for (const int expected_count : {1, 2, 2}) {
      RecordExecution("SELECT hourly", 1s);
      EXPECT_EQ(GetTotals().at("SELECT hourly").execution_count, expected_count);
      SleepFor(StatementStatistics::kPeriod);
    }
    EXPECT_EQ(GetTotals().size(), 1);
    SleepFor(StatementStatistics::kPeriod);
    EXPECT_TRUE(GetTotals().empty());
  });
}

TEST_F(StatementStatisticsTest, DropsTheLeastRecentlyActiveDatabases) {
  RunWithStatistics([&] {
    constexpr uint64_t kDatabaseCount = 30000;
    for (uint64_t index = 0; index < kDatabaseCount; ++index) {
      RecordExecution(std::string(2000, 'x'), 1s, {2, index});
      RecordExecution("SELECT active", 1s);
    }
    size_t text_bytes = 0;
    for (uint64_t index = 0; index < kDatabaseCount; ++index) {
      for (const auto& [sql, totals] : GetTotals({2, index})) text_bytes += sql.size();
    }
    EXPECT_LT(text_bytes, StatementStatistics::kMaxBytes);
    EXPECT_EQ(GetTotals({2, kDatabaseCount - 1}).size(), 1);
    EXPECT_EQ(GetTotals().at("SELECT active").execution_count, kDatabaseCount);
  });
}

}  // namespace
}  // namespace wakedb
