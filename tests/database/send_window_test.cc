#include "database/replication/send_window.h"

#include "database/replication/record_fragments.h"
#include "tests/database/test_cluster.h"

namespace wakedb {
namespace {

// Fills the window with updates of 1 KiB, reports them after `round_trip`, and returns their size.
size_t RunRound(SendWindow& window, Duration round_trip) {
  Lsn update_count = 0;
  while (window.GetFreeBytes() > 0) window.RecordSend(++update_count, kKiB, TimePoint());
  EXPECT_EQ(window.GetLag(TimePoint(round_trip)), round_trip);
  Duration min_round_trip = 100ms;
  window.RecordReport(update_count, TimePoint(round_trip), min_round_trip);
  EXPECT_EQ(window.GetLag(TimePoint(round_trip)), 0s);
  return update_count * kKiB;
}

TEST(SendWindow, GrowsWithoutQueueingAndShrinksInProportionToIt) {
  SendWindow window(50ms);
  for (int round = 0; round < 40; ++round) RunRound(window, 100ms);
  EXPECT_EQ(RunRound(window, 150ms), 16 * kMiB);
  // The first delayed report changes nothing.
  EXPECT_EQ(RunRound(window, 300ms), 16 * kMiB);
  EXPECT_EQ(RunRound(window, 600ms), 16 * kMiB);
  EXPECT_EQ(RunRound(window, 1h), 4 * kMiB);
  EXPECT_EQ(RunRound(window, 100ms), 64 * kKiB);
  EXPECT_GT(RunRound(window, 100ms), 64 * kKiB);
}

TEST(SendWindow, ShrinksOnlyAfterConsecutiveDelayedReportsSpanTwiceTheToleratedDelay) {
  SendWindow window(50ms);
  Duration min_round_trip = 100ms;
  Lsn lsn = 0;
  const auto report_update = [&](Duration report_time, Duration round_trip) {
    window.RecordSend(++lsn, window.GetFreeBytes(), TimePoint(report_time - round_trip));
    window.RecordReport(lsn, TimePoint(report_time), min_round_trip);
    return window.GetFreeBytes();
  };
  EXPECT_EQ(report_update(1000ms, 200ms), 128 * kKiB);
  // A timely report ends the run of delayed ones.
  EXPECT_EQ(report_update(1500ms, 150ms), 256 * kKiB);
  EXPECT_EQ(report_update(2000ms, 200ms), 256 * kKiB);
  EXPECT_EQ(report_update(2099ms, 200ms), 256 * kKiB);
  EXPECT_EQ(report_update(2100ms, 300ms), 128 * kKiB);
}

TEST(SendWindow, TakesNoRoundTripFromAnUpdateWithoutRecords) {
  SendWindow window(50ms);
  Duration min_round_trip = 1h;
  window.RecordSend(7, 1000, TimePoint(0ms));
  window.RecordSend(7, 100, TimePoint(140ms));
  window.RecordReport(7, TimePoint(150ms), min_round_trip);
  EXPECT_EQ(min_round_trip, 150ms);
}

// Also F3: the probe replies must exclude the subscription that is behind.
void OutrunLink(size_t commit_bytes, Duration commit_interval) {
  RunSimulation(1, [&](Simulation& simulation) {
    TestCluster cluster(simulation, {.regions = {"us", "eu"}, .nodes_per_region = 1});
    simulation.SetLinkBandwidth("us-0", "eu-0", 512 * kKiB);
    const auto execute_on_hot = [&](const std::string& node_id, const std::string& sql) {
      return TestCluster::Client(cluster, node_id, "hot").ExecuteSql({sql}, {500ms}).value();
    };
    ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
    ASSERT_OK(cluster.CallAdministration("us-0", &Administration::ForkDatabase, "hot",
                                         ForkSource{"db"}, DatabaseSettings{}));
    while (!execute_on_hot("eu-0", "SELECT 1").response.is_replica) SleepFor(50ms);
    ASSERT_EQ(cluster.CountOnReplica({200ms}), 0);

    const TimePoint end_time = GetTime() + 20s;
    std::map<TimePoint, Lsn> acknowledged_lsns = {{TimePoint::min(), 0}};
    TaskGroup group;
    group.SpawnTask([&] {
      // About three times the link's bandwidth.
      while (GetTime() < end_time) {
        const QueryResult write = execute_on_hot(
            "us-0", fmt::format("REPLACE INTO items VALUES (1, randomblob({}))", commit_bytes));
        acknowledged_lsns[GetTime()] = write.response.token.lsn;
        SleepFor(commit_interval);
      }
    });
    group.SpawnTask([&] {
      for (; GetTime() < end_time; SleepFor(100ms)) {
        const Lsn expected_lsn =
            std::prev(acknowledged_lsns.lower_bound(GetTime() - 500ms))->second;
        EXPECT_GE(execute_on_hot("eu-0", "SELECT 1").response.token.lsn, expected_lsn);
      }
    });
    Duration max_latency{};
    for (; GetTime() < end_time; SleepFor(20ms)) {
      const TimePoint start_time = GetTime();
      EXPECT_OK(cluster.ExecuteSql("eu-0", {kCountItems}, {750ms}));
      max_latency = std::max(max_latency, GetTime() - start_time);
    }
    // No read waited or was forwarded.
    EXPECT_LT(ToMilliseconds(max_latency), 1);
  });
}

TEST(SendWindow, DatabaseThatOutrunsTheLinkFallsBehindAlone) { OutrunLink(80000, 0s); }

TEST(SendWindow, LargeCommitsDelayNoOtherDatabase) { OutrunLink(3 * kMiB, 2s); }

// On the slower link, flushes overtake records that are partly sent.
TEST(SendWindow, ReplicaReceivesLargeCommitsAtEveryFormatLevel) {
  for (const FormatLevel level : {FormatLevel::kV3, FormatLevel::kV4}) {
    for (const uint64_t bytes_per_second : {2 * kMiB, 200 * kMiB}) {
      RunSimulation(1, [&](Simulation& simulation) {
        TestCluster cluster(simulation,
                            {.regions = {"us", "eu"},
                             .nodes_per_region = 1,
                             .get_format_level = [&](const std::string&) { return level; }});
        simulation.SetLinkBandwidth("us-0", "eu-0", bytes_per_second);
        ASSERT_OK(cluster.CreateItemsDatabase("us-0"));
        ASSERT_EQ(cluster.CountOnReplica({500ms}), 0);
        for (size_t index = 0; index < 24; ++index) {
          ASSERT_OK(cluster.ExecuteSql(
              "us-0", {fmt::format("INSERT INTO items(value) VALUES (randomblob({}))",
                                   index % 3 == 0 ? 100 : GenerateRandom() % (3 * kMiB))}));
        }
        SleepFor(500ms);
        EXPECT_EQ(cluster.CountOnReplica({500ms}), 24);
        const std::string sql = "SELECT sum(unicode(hex(substr(value, -1))) * id) FROM items";
        EXPECT_EQ(cluster.ExecuteSql("eu-0", {sql}, {500ms}).value().GetInteger(),
                  cluster.ExecuteSql("us-0", {sql}).value().GetInteger());
      });
    }
  }
}

TEST(RecordAssembler, RestoresARecordAndRefusesAFragmentThatDoesNotContinueIt) {
  RunSimulation(1, [](Simulation&) {
    for (int round = 0; round < 200; ++round) {
      LogRecord record{.commit = {.lsn = 7}};
      for (size_t size = kFragmentBytes + 1 + GenerateRandom() % 4 * kFragmentBytes / 2;
           record.payload.size() < size;)
        record.payload += std::to_string(GenerateRandom());
      RecordAssembler assembler;
      // An abandoned record.
      ASSERT_OK(assembler.AddFragment(EncodeFragment(1, record, 0)));
      Result<RecordRef> assembled;
      for (size_t offset = 0; offset < record.payload.size(); offset += kFragmentBytes) {
        const FragmentMessage fragment = EncodeFragment(1, record, offset);
        FragmentMessage damaged = fragment;
        const uint64_t change = 1 + GenerateRandom() % 100;
        if (round % 3 == 0) damaged.offset += change;
        if (round % 3 == 1) damaged.payload_bytes = offset == 0 ? UINT64_MAX / change : change;
        if (round % 3 == 2) damaged.part.resize(damaged.part.size() / (1 + change));
        EXPECT_ERROR(assembler.AddFragment(damaged), ErrorCode::kCorrupt);
        assembled = assembler.AddFragment(fragment);
        ASSERT_OK(assembled);
        EXPECT_EQ(*assembled != nullptr, offset + kFragmentBytes >= record.payload.size());
      }
      EXPECT_TRUE(**assembled == record);
    }
  });
}

}  // namespace
}  // namespace wakedb
