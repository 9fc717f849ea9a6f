#include <gtest/gtest.h>

#include "sql/program_effects.h"
#include "sql/result_writer.h"
#include "sql/transaction_tracker.h"

namespace wakedb {
namespace {

Program MakeSequence(const std::string& sql) {
  return {.steps = {{.kind = Step::Kind::kSequence, .sql = sql}}};
}

TEST(TransactionScannerTest, OnlyTheOutermostReleaseEndsATransaction) {
  const std::pair<std::string, bool> cases[] = {
      {"BEGIN; SAVEPOINT a; RELEASE a", true},
      {"BEGIN; SAVEPOINT a; COMMIT", false},
      {"BEGIN; COMMIT a b", true},
      {"SAVEPOINT a; SAVEPOINT b; RELEASE 'A'", false},
      {"SAVEPOINT a; SAVEPOINT a; RELEASE a", true},
      {"SAVEPOINT a; ROLLBACK TO a", true},
      {"SAVEPOINT a; SAVEPOINT b; SAVEPOINT a; RELEASE b; RELEASE a", false},
      {"SAVEPOINT a; SAVEPOINT b; SAVEPOINT a; ROLLBACK TO b; RELEASE a", false}};
  for (const auto& [sql, is_open] : cases) {
    EXPECT_EQ(LeavesTransactionOpen(sql), is_open) << sql;
    EXPECT_EQ(AnalyzeEffects(MakeSequence(sql)).leaves_transaction_open, is_open) << sql;
  }
}

TEST(TransactionScannerTest, AnUnknownReleaseEndsOnlyAnEarlierTransaction) {
  const Program program = MakeSequence("SAVEPOINT b; RELEASE a");
  EXPECT_FALSE(AnalyzeEffects(program, /*may_be_in_transaction=*/true).leaves_transaction_open);
  EXPECT_TRUE(AnalyzeEffects(program, /*may_be_in_transaction=*/false).leaves_transaction_open);
}

TEST(TransactionScannerTest, ALaterStatementOfAnExecuteCanOnlyBeginATransaction) {
  const std::pair<std::string, bool> cases[] = {
      {"SELECT 1; BEGIN", true},
      {"SELECT 1; SAVEPOINT a;", true},
      {"SELECT 1; BEGIN; COMMIT", false},
      {"SELECT 1; COMMIT", false},
      {"SELECT '; BEGIN'", false},
      {"CREATE TRIGGER a AFTER DELETE ON t BEGIN SELECT 1; END;", false}};
  for (const auto& [sql, is_open] : cases) {
    EXPECT_EQ(AnalyzeEffects({.steps = {{.sql = sql}}}).leaves_transaction_open, is_open) << sql;
    EXPECT_TRUE(AnalyzeEffects({.steps = {{.sql = "BEGIN"}, {.sql = sql}}}).leaves_transaction_open)
        << sql;
  }
}

TEST(TransactionScannerTest, OnlyCompleteResultsRuleOutAFailedStep) {
  const std::string first_step = EncodeEmptyResults(MakeSequence(""), /*is_autocommit=*/true);
  std::string later_steps;
  ResultWriter writer(later_steps);
  writer.VisitStepBegin(1);
  writer.VisitStepEnd({});
  EXPECT_FALSE(MayHaveFailedStep(first_step + later_steps));
  EXPECT_TRUE(MayHaveFailedStep(later_steps));
  writer.VisitStepBegin(2);
  writer.VisitStepError("SQLITE_ERROR", "syntax error");
  EXPECT_TRUE(MayHaveFailedStep(first_step + later_steps));
}

}  // namespace
}  // namespace wakedb
