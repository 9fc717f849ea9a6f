// Uses the fault functions, which act as a defect in SQLite would.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "runtime/real/real_runtime.h"
#include "sandbox/instance.h"
#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

constexpr SqlOptions kFaultOptions{.read_statement_timeout = 200ms,
                                   .write_statement_timeout = 200ms,
                                   .max_connection_memory_bytes = 32 * kMiB,
                                   .max_temporary_bytes = 8 * kMiB,
                                   .fault_functions = true};
constexpr char kSlowSearch[] = "instr(zeroblob(4000000), zeroblob(2000000) || x'01')";

SQL_TEST(SandboxTest, DefinesNoFaultFunctionByDefault) {
  TestDatabase database;
  EXPECT_STEP_ERROR(TestSession(database).RunSql("SELECT fault_read(0)"), "SQLITE_ERROR",
                    "no such function");
}

SQL_TEST(SandboxTest, TrapCommitsNothing) {
  TestDatabase database;
  TestSession(database).RunScript("CREATE TABLE t(a)");
  for (const auto& [fault, code, message] :
       {std::tuple("fault_read(0)", ErrorCode::kInternal, "invalid memory access"),
        {"fault_read(0xfffffffc)", ErrorCode::kInternal, "invalid memory access"},
        {"fault_write(0x80000000, 1)", ErrorCode::kInternal, "invalid memory access"},
        {"fault_call_host(2, 0, 0xfffffff0, 4096, 0)", ErrorCode::kInternal, "address"},
        {"fault_call_host(99, 0, 0, 0, 0)", ErrorCode::kInternal, "invalid call"},
        {"fault_recurse()", ErrorCode::kLimitExceeded, "overflowed the stack"}}) {
    // The large value has reached the write set, and the guest claims to have committed it.
    const std::string sql = fmt::format(
        "INSERT INTO t VALUES (zeroblob(5000000)), (fault_call_host({}, 0, 0, 0, 0)), ({})",
        int{kHostCommitFile}, fault);
    EXPECT_ERROR(TestSession(database, kFaultOptions).TryProgram(MakeProgram({sql})), code,
                 message);
  }
  EXPECT_EQ(database.GetHeadLsn(), 1);
  EXPECT_EQ(TestSession(database).QueryValue("SELECT count(*) FROM t"), Value(0));
}

SQL_TEST(SandboxTest, ReadOnlyGuestCannotWrite) {
  TestDatabase database;
  TestSession session(database, kFaultOptions);
  session.RunScript("CREATE TABLE t AS SELECT 1");
  session.is_read_only = true;
  for (int lock_level = 2; lock_level <= 4; ++lock_level) {
    const StepResult result = session.RunSql(fmt::format(
        "SELECT fault_call_host({}, 0, {}, 0, 0) > 0, fault_call_host({}, 0, "
        "fault_get_shared_address(), 4096, 0) > 0, fault_call_host({}, 0, 0, 0, 0) FROM t",
        int{kHostLockFile}, lock_level, int{kHostWriteFile}, int{kHostCommitFile}));
    EXPECT_THAT(result.rows, testing::ElementsAre(Row{1, 1, 0}));
  }
  EXPECT_EQ(database.GetHeadLsn(), 1);
}

SQL_TEST(SandboxTest, ReusedMemoryHoldsNothingOfTheEarlierInstance) {
  constexpr int64_t kSecret = 0x5ec4e75ec4e7;
  const std::string addresses =
      fmt::format("WITH a(n) AS (VALUES ({}) UNION ALL SELECT n + 4096 FROM a WHERE n < {}) ",
                  kNullGuardBytes, 4 * kMiB - 4096);
  const std::string search =
      addresses + fmt::format("SELECT sum(fault_read(n) = {}) FROM a", kSecret);
  TestDatabase database;
  {
    TestSession session(database, kFaultOptions);
    session.RunScript("SELECT length(hex(zeroblob(200000)))");
    session.RunScript(addresses +
                      fmt::format("SELECT fault_write(n, {}) FROM a WHERE n NOT BETWEEN {} AND {}",
                                  kSecret, kGuestStackBytes - 32 * kKiB,
                                  kGuestStackBytes + 256 * kKiB));
    EXPECT_GT(std::get<int64_t>(session.QueryValue(search)), 900);
  }
  EXPECT_EQ(TestSession(database, kFaultOptions).QueryValue(search), Value(0));
}

SQL_TEST(SandboxTest, InstancesDrawDifferentRandomValues) {
  TestDatabase database;
  EXPECT_NE(TestSession(database).QueryValue("SELECT random()"),
            TestSession(database).QueryValue("SELECT random()"));
}

TEST(SandboxTest, EndlessCallYieldsAndEndsAtTheTimeout) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    TestDatabase database;
    TestDatabase other_database;
    TestSession other(other_database);
    for (const std::string call : {"fault_loop()", kSlowSearch}) {
      bool is_finished = false;
      TaskGroup tasks;
      tasks.SpawnTask([&] {
        EXPECT_ERROR(TestSession(database, kFaultOptions)
                         .TryProgram(MakeProgram({"CREATE TABLE t AS SELECT " + call})),
                     ErrorCode::kLimitExceeded, "timeout of 0.2 s");
        is_finished = true;
      });
      int query_count = 0;
      for (; !is_finished; ++query_count, YieldFiber())
        EXPECT_EQ(other.QueryValue(fmt::format("SELECT {}", query_count)), Value(query_count));
      EXPECT_GT(query_count, 2);
    }
    EXPECT_EQ(database.GetHeadLsn(), 0);
  });
}

TEST(SandboxTest, PreemptedCallsKeepTheirRegisters) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    TestDatabase database;
    TaskGroup tasks;
    for (int64_t offset = 100'000; offset < 100'004; ++offset) {
      tasks.SpawnTask([&, offset] {
        EXPECT_EQ(
            TestSession(database).QueryValue(fmt::format(
                "SELECT instr(printf('%.{}cb', 'a'), printf('%.50000cb', 'a'))", offset + 50'000)),
            Value(offset + 1));
      });
    }
  });
}

std::string GenerateFault() {
  const auto generate_value = []() -> std::string {
    switch (GenerateRandom() % 4) {
      case 0:
        return std::to_string(GenerateRandom() % 3);
      case 1:
        return std::to_string(GenerateRandom() % 4 * 4096);
      case 2:
        return fmt::format("fault_get_shared_address() + {}",
                           GenerateRandom() %
                               (offsetof(SharedState, input_buffer) << GenerateRandom() % 2 * 10) /
                               4 * 4);
      default:
        return std::to_string(static_cast<int64_t>(GenerateRandom()) >> GenerateRandom() % 64);
    }
  };
  std::vector<std::string> values(GenerateRandom() % 2 == 0 ? 2 : 4);
  std::ranges::generate(values, generate_value);
  if (values.size() == 2) return fmt::format("fault_write({})", fmt::join(values, ", "));
  return fmt::format("fault_call_host({}, {})", GenerateRandom() % (kHostCallCount + 1),
                     fmt::join(values, ", "));
}

// Any result is allowed for the hostile database. SANDBOX_FUZZ_COUNT makes it a longer campaign.
TEST(SandboxTest, ArbitraryImportsAndWritesHarmNoOtherDatabase) {
  const char* const count_text = std::getenv("SANDBOX_FUZZ_COUNT");
  std::vector<Program> programs(count_text != nullptr ? std::stoi(count_text) : 2000);
  RunSimulation(1, [&](Simulation&) {
    for (Program& program : programs) {
      for (const char* prefix :
           {"INSERT INTO t SELECT ", "SELECT a, :name, ", "UPDATE t SET a = "}) {
        std::vector<std::string> faults(1 + GenerateRandom() % 4);
        std::ranges::generate(faults, GenerateFault);
        program.steps.push_back(
            {.sql = fmt::format("{}{} FROM (SELECT 1 a)", prefix, fmt::join(faults, " + "))});
      }
      program.steps[1].named_arguments = {{"name", "value"}};
      program.steps.push_back({Step::Kind::kDescribe, program.steps[1].sql});
    }
  });
  RunOnRealRuntime({.worker_count = 1}, [&] {
    TestDatabase other_database;
    TestSession other(other_database);
    other.RunScript("CREATE TABLE counter AS SELECT 0 a");
    size_t trap_count = 0;
    TaskGroup cleanup;
    for (int64_t count = 0; const Program& program : programs) {
      auto database = std::make_unique<TestDatabase>();
      {
        TestSession session(*database, kFaultOptions, kMiB);
        session.RunScript("CREATE TABLE t(a)");
        trap_count += !session.TryProgram(program);
        session.connection->ReleaseMemory();
      }
      cleanup.SpawnTask([database = std::move(database)]() mutable { database.reset(); });
      ASSERT_EQ(other.QueryValue("UPDATE counter SET a = a + 1 RETURNING a"), Value(++count));
      YieldFiber();
    }
    EXPECT_GT(trap_count, 0);
    EXPECT_LT(trap_count, programs.size());
    EXPECT_EQ(other.QueryValue("PRAGMA integrity_check"), Value("ok"));
  });
}

}  // namespace
}  // namespace wakedb
