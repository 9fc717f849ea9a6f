#include "bench/scenarios/lsn_timeline.h"
#include "bench/scenarios/write_history.h"
#include "tests/support/assertions.h"

namespace wakedb::bench {
namespace {

TEST(LsnTimeline, RejectsAReadBelowItsBoundOrToken) {
  LsnTimeline acknowledgements;
  acknowledgements.RecordLsn(5, TimePoint(1000ms));
  EXPECT_OK(acknowledgements.CheckRead({250ms}, TimePoint(1249ms), 4));
  EXPECT_ERROR(acknowledgements.CheckRead({250ms}, TimePoint(1251ms), 4), ErrorCode::kCorrupt);
  const Freshness token{std::nullopt, CommitToken{.lsn = 3}};
  EXPECT_OK(acknowledgements.CheckRead(token, TimePoint(2s), 3));
  EXPECT_ERROR(acknowledgements.CheckRead(token, TimePoint(2s), 2), ErrorCode::kCorrupt);
}

TEST(LsnTimeline, CountsAnInvisibleCommitUntilTheEnd) {
  LsnTimeline acknowledgements;
  LsnTimeline replica;
  for (const Lsn lsn : {1, 2, 3}) acknowledgements.RecordLsn(lsn, TimePoint(lsn.GetValue() * 10ns));
  replica.RecordLsn(2, TimePoint(95ns));
  const Histogram lag = acknowledgements.ComputeLag(replica, TimePoint(15ns), TimePoint(400ns));
  EXPECT_EQ(lag.GetCount(), 2);
  EXPECT_EQ(lag.GetQuantile(0.5), 75);
  EXPECT_EQ(lag.GetQuantile(1), 370);
}

TEST(WriteHistory, RejectsLostRepeatedAndUnknownWrites) {
  WriteHistory history;
  history.RecordAcknowledgement(history.AllocateId());
  history.AllocateId();
  EXPECT_EQ(history.CheckStoredIds({Row{0}}).value(), 1);
  EXPECT_EQ(history.CheckStoredIds({Row{1}, Row{0}}).value(), 1);
  EXPECT_ERROR(history.CheckStoredIds({Row{1}}), ErrorCode::kCorrupt);
  EXPECT_ERROR(history.CheckStoredIds({Row{0}, Row{0}}), ErrorCode::kCorrupt);
  EXPECT_ERROR(history.CheckStoredIds({Row{0}, Row{2}}), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace wakedb::bench
