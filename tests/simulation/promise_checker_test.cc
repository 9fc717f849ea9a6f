#include "tests/simulation/simulator/promise_checker.h"

#include <gmock/gmock.h>

#include "runtime/simulation/simulation.h"

namespace wakedb {
namespace {

constexpr DatabaseId kId = {1, 1};
constexpr DatabaseId kOtherId = {2, 2};

// Calls `add_events` 1 s after write 10 was acknowledged at LSN 1 of the database "db".
void ExpectViolation(const std::string& expected_prefix,
                     const std::function<void(PromiseChecker&)>& add_events) {
  RunSimulation(1, [&](Simulation&) {
    PromiseChecker checker;
    checker.RecordCreation({"db"}, kId);
    checker.RecordCommit({kId, 1}, 10);
    checker.RecordAcknowledgement({kId, 1});
    SleepFor(1s);
    checker.CheckFreshness({"db", {1001ms}}, {kId, 0});
    add_events(checker);
    EXPECT_THAT(checker.GetViolations(),
                testing::ElementsAre(testing::StartsWith(expected_prefix)));
  });
}

TEST(PromiseChecker, DetectsWrongHistories) {
  ExpectViolation("lost commit", [](auto& checker) { checker.CheckFinalToken({kId, 0}); });
  ExpectViolation("lost commit",
                  [](auto& checker) { checker.RecordUndeletion(kId, {kOtherId, 0}); });
  ExpectViolation("purged database", [](auto& checker) {
    checker.RecordPurge(kId);
    SleepFor(1ms);
    checker.CheckNotPurged({"db"}, kId);
  });
  ExpectViolation("revoked token", [](auto& checker) {
    checker.RecordRevocation({"db"});
    SleepFor(2ms);
    for (const Duration bound : {1ms, 3ms}) checker.CheckNotRevoked({"db", {bound}});
  });
  // The first purge has erased only a failed import.
  ExpectViolation("revoked token", [](auto& checker) {
    for (const DatabaseId purged_id : {kOtherId, kId}) {
      checker.BeginDeletion({"db"});
      checker.EndDeletion({"db"}, true, {purged_id});
      SleepFor(1ms);
      checker.CheckNotRevoked({"db", {0s}});
    }
  });
  ExpectViolation("divergent history", [](auto& checker) { checker.RecordPrefix(kId, {11}); });
  ExpectViolation("duplicate write", [](auto& checker) { checker.RecordPrefix(kId, {10, 10}); });
  ExpectViolation("refused write", [](auto& checker) {
    checker.RecordRefusal(11);
    checker.RecordPrefix(kId, {10, 11});
  });
  ExpectViolation("divergent history", [](auto& checker) {
    checker.RecordFork({"db"}, {kOtherId, 1});
    checker.RecordPrefix(kOtherId, {11});
  });
}

TEST(PromiseChecker, DetectsStaleReads) {
  ExpectViolation("stale read",
                  [](auto& checker) { checker.CheckFreshness({"db", {999ms}}, {kId, 0}); });
  ExpectViolation("ignored token", [](auto& checker) {
    checker.CheckFreshness({"db", {std::nullopt, CommitToken{kId, 1}}}, {kId, 0});
  });
  ExpectViolation("deleted database", [](auto& checker) {
    checker.BeginDeletion({"db"});
    checker.EndDeletion({"db"}, true);
    checker.CheckFreshness({"db"}, {kId, 1});
  });
}

TEST(PromiseChecker, DetectsWrongOutcomes) {
  for (const ErrorCode code : {ErrorCode::kCorrupt, ErrorCode::kInternal, ErrorCode::kNotFound}) {
    ExpectViolation("unexpected error", [&](auto& checker) { checker.CheckError({"db"}, {code}); });
  }
  ExpectViolation("duplicate creation",
                  [](auto& checker) { checker.RecordCreation({"db"}, kOtherId); });
}

}  // namespace
}  // namespace wakedb
