#include "runtime/simulation/simulation.h"

#include "runtime/disk.h"
#include "tests/runtime/socket_pair.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

SimulatedProcess& StartEchoServer(Simulation& simulation) {
  SimulatedProcess& process = simulation.StartProcess("server", [] {
    const auto listener =
        GetRuntime().GetNetwork().Listen({"server", 7}, [](auto socket) { EchoBytes(*socket); });
    SleepUntil(kNoDeadline);
  });
  SleepFor(1ms);
  return process;
}

Result<std::unique_ptr<Socket>> ConnectToEchoServer() {
  return GetRuntime().GetNetwork().Connect({"server", 7}, GetTime() + 1s);
}

Result<std::string> ExchangeBytes(Socket& socket, std::string_view bytes) {
  RETURN_IF_ERROR(socket.WriteBytes(bytes, kNoDeadline));
  return ReadBytes(socket, bytes.size(), GetTime() + 1s);
}

uint64_t ComputeTraceHash(uint64_t seed) {
  uint64_t trace_hash = 0;
  RunSimulation(seed, [&](Simulation& simulation) {
    StartEchoServer(simulation);
    EXPECT_OK(RunConcurrently(20, 5, [](size_t) -> Status {
      ASSIGN_OR_RETURN(const auto socket, ConnectToEchoServer());
      const std::string expected = GenerateUniqueId().ToString();
      EXPECT_EQ(ExchangeBytes(*socket, expected).value(), expected);
      return {};
    }));
    trace_hash = simulation.GetTraceHash();
  });
  return trace_hash;
}

TEST(Simulation, SeedDeterminesTrace) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    EXPECT_EQ(ComputeTraceHash(seed), ComputeTraceHash(seed));
    EXPECT_NE(ComputeTraceHash(seed), ComputeTraceHash(seed + 1));
  }
}

TEST(Simulation, BlockedLinkDelaysBytesInOrder) {
  RunSimulation(1, [](Simulation& simulation) {
    StartEchoServer(simulation);
    ASSERT_OK_AND_ASSIGN(const auto socket, ConnectToEchoServer());
    simulation.SetLinkBlocked("server", "main", true);
    for (const char* bytes : {"a", "b", "c", "d"}) {
      EXPECT_ERROR(ExchangeBytes(*socket, bytes), ErrorCode::kTimeout);
    }
    EXPECT_ERROR(ConnectToEchoServer(), ErrorCode::kTimeout);
    simulation.SetLinkBlocked("server", "main", false);
    simulation.SetLinkBlocked("main", "server", true);
    EXPECT_EQ(ReadBytes(*socket, 4).value(), "abcd");
  });
}

TEST(Simulation, KillResetsConnectionsAndHostRestarts) {
  RunSimulation(1, [](Simulation& simulation) {
    SimulatedProcess& server = StartEchoServer(simulation);
    ASSERT_OK_AND_ASSIGN(const auto socket, ConnectToEchoServer());
    server.Kill();
    EXPECT_ERROR(ExchangeBytes(*socket, "a"), ErrorCode::kUnavailable);
    EXPECT_ERROR(ConnectToEchoServer(), ErrorCode::kUnavailable, "refused");
    StartEchoServer(simulation);
    EXPECT_OK(ExchangeBytes(*ConnectToEchoServer().value(), "a"));
  });
}

TEST(Simulation, PausedProcessAcceptsConnectionsAndAnswersLater) {
  RunSimulation(1, [](Simulation& simulation) {
    SimulatedProcess& server = StartEchoServer(simulation);
    server.SetPaused(true);
    ASSERT_OK_AND_ASSIGN(const auto socket, ConnectToEchoServer());
    EXPECT_ERROR(ExchangeBytes(*socket, "a"), ErrorCode::kTimeout);
    server.SetPaused(false);
    EXPECT_EQ(ReadBytes(*socket, 1).value(), "a");
  });
}

TEST(Simulation, ClockRateAppliesToPendingSleep) {
  RunSimulation(1, [](Simulation& simulation) {
    const TimePoint start_time = GetTime();
    Future<WallTime> wall_time;
    SimulatedProcess& process = simulation.StartProcess("node", [&] {
      SleepFor(10s);
      wall_time.SetValue(GetWallTime());
    });
    SleepFor(2s);
    process.SetClockRate(2);
    process.ShiftWallClock(1h);
    const WallTime shifted_time = *wall_time.WaitForValue();
    EXPECT_TRUE(shifted_time == GetWallTime() + 1h);
    EXPECT_DOUBLE_EQ(ToSeconds(GetTime() - start_time), 6);
  });
}

TEST(Simulation, FullDiskFailsWrites) {
  RunSimulation(1, [](Simulation& simulation) {
    Future<Status> status;
    SimulatedProcess& process = simulation.StartProcess("node", [&] {
      status.SetValue(GetRuntime().GetDisk().CreateTemporaryFile().value()->WriteAt(0, "a"));
    });
    process.SetDiskFull(true);
    EXPECT_ERROR(*status.WaitForValue(), ErrorCode::kUnavailable, "No space");
  });
}

TEST(SimulationDeathTest, DeadlockAborts) {
  EXPECT_DEATH(RunSimulation(1, [](Simulation&) { SleepUntil(kNoDeadline); }), "deadlock.*main");
}

}  // namespace
}  // namespace wakedb
