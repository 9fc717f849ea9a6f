// Uses the fault functions, which act as a defect in SQLite would.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sqlite3.h>
#include <sys/mman.h>

#include "base/metrics.h"
#include "runtime/real/real_runtime.h"
#include "sandbox/instance.h"
#include "sandbox/linear_memory.h"
#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

constexpr SqlOptions kFaultOptions{.read_statement_timeout = 200ms,
                                   .write_statement_timeout = 200ms,
                                   .max_connection_memory_bytes = 32 * kMiB,
                                   .max_temporary_bytes = 8 * kMiB,
                                   .fault_functions = true};
constexpr char kSlowSearch[] = "instr(zeroblob(4000000), zeroblob(2000000) || x'01')";
constexpr char kSharedAddress[] = "fault_get_shared_address()";
constexpr char kLongText[] = "fault_copy(hex(zeroblob(500000)))";

Duration GetProcessCpuTime() { return std::clock() * (Duration(1s) / CLOCKS_PER_SEC); }

// Each argument is a number or a SQL expression.
std::string CallHost(HostCall call, auto first, auto second, auto third, auto fourth) {
  return fmt::format("fault_call_host({}, {}, {}, {}, {})", uint32_t{call}, first, second, third,
                     fourth);
}

std::string ReplaceResult(GuestCall call, std::string_view expression) {
  return fmt::format("fault_replace_result({}, {})", uint32_t{call}, expression);
}

// Returns a query for the maximum of `expression`, with n from 0 to `count` - 1.
std::string MakeSeriesQuery(size_t count, std::string_view expression) {
  return fmt::format(
      "WITH s(n) AS (VALUES (0) UNION ALL SELECT n + 1 FROM s LIMIT {}) SELECT max({}) FROM s",
      count, expression);
}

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
        {"fault_recurse_through_host()", ErrorCode::kLimitExceeded, "overflowed the stack"},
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

SQL_TEST(SandboxTest, AppendsStopAtTheDatabaseSizeLimit) {
  TestDatabase database;
  TestSession session(database, kFaultOptions, kMiB);
  session.RunScript("CREATE TABLE t(a); BEGIN IMMEDIATE");
  session.RunScript(
      MakeSeriesQuery(1000, CallHost(kHostWriteFile, 0, kSharedAddress, 4096, "n * 4096")));
  EXPECT_EQ(session.QueryValue("SELECT " + CallHost(kHostGetFileSize, 0, 0, 0, 0)),
            Value(int64_t{kMiB}));
}

SQL_TEST(SandboxTest, PartlyTruncatedScratchFileStaysCharged) {
  TestDatabase database;
  TestSession session(database, kFaultOptions);
  const auto write_file = [&](int file) {
    session.RunScript("SELECT " + CallHost(kHostOpenScratchFile, 0, 0, 0, 0));
    return session.RunSql(
        MakeSeriesQuery(1500, CallHost(kHostWriteFile, file, kSharedAddress, 4096, "n * 4096")));
  };
  EXPECT_EQ(write_file(1).rows.at(0).at(0), Value(SQLITE_OK));
  session.RunScript("SELECT " + CallHost(kHostTruncateFile, 1, 0, 0, 1));
  EXPECT_STEP_ERROR(write_file(2), "SQLITE_FULL", "temporary storage limit");
}

SQL_TEST(SandboxTest, BuffersOfAllScratchFilesAreReserved) {
  TestDatabase database;
  TestSession session(database, {.fault_functions = true});
  session.RunScript(MakeSeriesQuery(64, CallHost(kHostOpenScratchFile, 0, 0, 0, 0)));
  GetRuntime().GetMemoryBudget().SetLimit(64 * kMiB);
  const std::string write =
      CallHost(kHostWriteFile, "n % 64 + 1", kSharedAddress, 4096, "n / 64 * 4096");
  EXPECT_ERROR(session.TryProgram(MakeProgram({MakeSeriesQuery(64 * 500, write)})),
               ErrorCode::kOverloaded, "memory");
}

// The values of the row share one argument, so the guest's memory stays small.
SQL_TEST(SandboxTest, RowLargerThanTheHeapIsReservedOrRefused) {
  TestDatabase database;
  TestSession session(database);
  const Program program{
      {{.sql = fmt::format("SELECT {}", fmt::join(std::vector<std::string>(1000, "?1"), ",")),
        .positional_arguments = {Blob{std::string(100'000, 'a')}}}}};
  ReadContext read_context;
  std::string results;
  ExecutionContext context{database, read_context, session.state, results};
  EXPECT_OK(session.connection->ExecuteProgram(program, context));
  EXPECT_STEP_ERROR(CollectResults(results)->at(0), "RESPONSE_TOO_LARGE");
  EXPECT_LT(results.capacity(), kMiB);

  GetRuntime().GetMemoryBudget().SetLimit(64 * kMiB);
  session.result_sink = [](std::string_view) { return Status(); };
  EXPECT_ERROR(session.TryProgram(program), ErrorCode::kOverloaded, "memory");
}

SQL_TEST(SandboxTest, RejectsOverlappingParameterNames) {
  TestDatabase database;
  TestSession session(database, kFaultOptions);
  session.RunScript("SELECT " + ReplaceResult(kGuestGetParameterName, kLongText));
  EXPECT_ERROR(session.TryProgram({{{.sql = "SELECT :a, ?1000", .named_arguments = {{"a", 1}}}}}),
               ErrorCode::kInternal, "overlapping parameter names");
}

SQL_TEST(SandboxTest, CachesNoColumnNamesBeyondTheSizeOfTheStatement) {
  TestDatabase database;
  TestSession session(database, kFaultOptions);
  const auto count_name_bytes = [&](std::string_view name_address) {
    session.RunScript("SELECT " + ReplaceResult(kGuestGetColumnName, name_address));
    return session.RunSql("SELECT 1").column_names.at(0).size();
  };
  EXPECT_EQ(count_name_bytes(kLongText), 1'000'000);
  EXPECT_EQ(count_name_bytes("fault_copy('a')"), 1);
}

SQL_TEST(SandboxTest, RejectsLongPragmaValue) {
  TestDatabase database;
  TestSession session(database, kFaultOptions);
  // Makes every later row one text of 1,000,000 bytes.
  session.RunScript(fmt::format(
      "WITH r(address) AS MATERIALIZED (SELECT fault_copy(zeroblob(16))) SELECT "
      "fault_write(address, (1000000 << 32) + {}), fault_write(address + 8, {}), "
      "fault_write_after({}, {} + {}, address) FROM r",
      SQLITE_TEXT, kLongText, int{kGuestStep}, kSharedAddress, offsetof(SharedState, row_address)));
  EXPECT_ERROR(session.TryProgram(MakeProgram({"PRAGMA analysis_limit = 1"})), ErrorCode::kInternal,
               "PRAGMA value");
}

SQL_TEST(SandboxTest, UnboundConnectionNeverKeepsTheWriteLock) {
  TestDatabase database;
  TestSession session(database, kFaultOptions);
  session.RunScript(fmt::format("SELECT fault_write_after({}, {} + {}, 0)", int{kGuestFree},
                                kSharedAddress, offsetof(SharedState, is_in_transaction)));
  EXPECT_ERROR(session.TryProgram(MakeProgram({"BEGIN IMMEDIATE"})), ErrorCode::kInternal,
               "transaction ended outside a statement");
}

SQL_TEST(SandboxTest, AlterColumnRejectsShortTableDefinition) {
  TestDatabase database;
  TestSession session(database, {.fault_functions = true});
  session.RunScript("CREATE TEMP TABLE t(a)");
  // Replaces the record header and the text of the cached schema row by those of "(a)". The
  // complement keeps the search from finding its own constant.
  const auto encode = [](const char(&bytes)[9]) {
    return ByteReader({bytes, 8}).ReadFixed<uint64_t>();
  };
  session.RunScript(MakeSeriesQuery(
      1'000'000, fmt::format("iif(~fault_read({0} + n) = {1:#x}, fault_write({0} + n, {2}) + "
                             "fault_write({0} + n + 16, {3}))",
                             kGuestStackBytes, ~encode("\x1f\x01\x06\x17\x0f\x0f\x01\x2f"),
                             encode("\x11\x01\x06\x17\x0f\x0f\x01\x13"), encode("(a)     "))));
  EXPECT_STEP_ERROR(session.RunSql("ALTER TABLE t ALTER COLUMN a TO a"), "SQLITE_CORRUPT",
                    "definition of table");
}

TEST(SandboxTest, EndlessSlowHostCallsEndAfterTheTimeout) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    TestDatabase database;
    // Nearly every timer tick interrupts the host, while it copies the text.
    const std::string sql =
        fmt::format("SELECT fault_call_host_forever({}, {}, fault_copy(hex(zeroblob(4e6))), 0, 0)",
                    int{kHostAuthorize}, SQLITE_PRAGMA);
    const Duration start_cpu_time = GetProcessCpuTime();
    EXPECT_ERROR(TestSession(database, kFaultOptions).TryProgram(MakeProgram({sql})),
                 ErrorCode::kLimitExceeded, "timeout of 0.2 s");
    EXPECT_LT(GetProcessCpuTime() - start_cpu_time, 2s);
  });
}

TEST(SandboxTest, EndlessCallOutsideAProgramDiscardsTheInstance) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    TestDatabase database;
    TestSession session(database, kFaultOptions);
    session.RunSql(fmt::format("SELECT fault_loop_after({})", int{kGuestPrepare}));
    // The connection compiles this setting before the program starts.
    session.state.pragmas = {{"query_only", "1"}};
    EXPECT_ERROR(session.TryProgram(MakeProgram({"SELECT 1"})), ErrorCode::kInternal,
                 "endless call");
  });
}

// The subquery makes the first page miss, before `expression` is evaluated.
std::string MakeColdQuery(TestDatabase& database, std::string_view expression) {
  TestSession(database).RunScript("CREATE TABLE t AS SELECT 1 a; CREATE TABLE u AS SELECT 1 a");
  database.DropCache();
  return fmt::format("SELECT (SELECT count(*) FROM t), iif(fault_read({}) & 1, {})", kSharedAddress,
                     expression);
}

SQL_TEST(SandboxTest, SpeculationReleasesItsMemory) {
  TestDatabase database({}, 4096, MakePageGranularOptions(4096));
  const std::string sql = MakeColdQuery(database, "fault_copy(zeroblob(2500000))");
  TestSession session(database, {.fault_functions = true});
  EXPECT_EQ(session.QueryValue(sql), Value(1));
  EXPECT_THAT(session.connection->GetMemoryBytes(),
              testing::AllOf(testing::Gt(0), testing::Lt(2 * kMiB)));
}

// Leaves 1.5 MB of the table `cached` in the page cache of `session`. Reading `t` misses.
void FillPageCache(TestSession& session) {
  TestSession(session.database)
      .RunScript(
          "CREATE TABLE t AS SELECT 1 a; CREATE TABLE cached AS WITH s(n) AS (VALUES (0) UNION ALL "
          "SELECT n + 1 FROM s LIMIT 1500) SELECT printf('%.1000c', 'S') a FROM s");
  session.database.DropCache();
  for (int scan = 0; scan < 3; ++scan) session.RunScript("SELECT max(a) FROM cached");
  EXPECT_GT(session.connection->GetMemoryBytes(), 1500 * kKiB);
}

SQL_TEST(SandboxTest, SpeculationCopiesOnlyTheCachedPagesThatItReads) {
  const auto& copied_byte_count = RegisterCounter(
      "wakedb_runahead_copied_bytes_total", "Memory of SQL connections copied for speculation");
  for (const size_t row_count : {1, 1000}) {
    TestDatabase database({}, 4096, MakePageGranularOptions(4096));
    TestSession session(database);
    FillPageCache(session);
    const double initial_bytes = copied_byte_count.Value();
    const double initial_pass_count = GetPassCount();
    session.RunScript(fmt::format(
        "SELECT (SELECT a FROM t), (SELECT max(a) FROM cached WHERE rowid <= {})", row_count));
    EXPECT_EQ(GetPassCount() - initial_pass_count, 1);
    EXPECT_GT(copied_byte_count.Value() - initial_bytes, row_count * kKiB);
    EXPECT_LT(copied_byte_count.Value() - initial_bytes, row_count * 1200 + 256 * kKiB);
  }
}

// Evaluates `expression` in speculation only, with `address` at every 512th byte of the first 4 MiB
// that is not in the initial heap.
void VisitCloneMemory(TestSession& session, std::string_view expression) {
  session.RunScript(fmt::format(
      "WITH s(address) AS (VALUES ({}) UNION ALL SELECT address + 512 FROM s WHERE address < {}) "
      "SELECT (SELECT count(*) FROM t), iif(fault_read({}) & 1, (SELECT max({}) FROM s))",
      kGuestStackBytes + 128 * kKiB, 4 * kMiB - 512, kSharedAddress, expression));
}

constexpr char kIsCachedText[] = "fault_read(address) = 0x5353535353535353";

SQL_TEST(SandboxTest, SpeculationCannotChangeACachedPage) {
  TestDatabase database({}, 4096, MakePageGranularOptions(4096));
  TestSession session(database, {.fault_functions = true});
  FillPageCache(session);
  const double initial_pass_count = GetPassCount();
  VisitCloneMemory(session, fmt::format("iif(address BETWEEN {} AND {}, fault_write(address, 0))",
                                        2 * kMiB, 2 * kMiB + 256 * kKiB));
  EXPECT_GT(GetPassCount(), initial_pass_count);
  EXPECT_EQ(session.QueryValue("SELECT sum(a = printf('%.1000c', 'S')) FROM cached"), Value(1500));
}

SQL_TEST(SandboxTest, CloneHoldsNothingOfTheEarlierClone) {
  const auto& trap_count =
      RegisterCounter("wakedb_sql_traps_total", "Times that the sandbox stopped SQLite",
                      {{"cause", "speculation"}});
  const double initial_trap_count = trap_count.Value();
  TestDatabase other_database({}, 4096, MakePageGranularOptions(4096));
  MakeColdQuery(other_database, "");
  TestSession other(other_database, {.fault_functions = true});
  other.RunScript("SELECT 1 FROM u");

  TestDatabase database({}, 4096, MakePageGranularOptions(4096));
  TestSession session(database, {.fault_functions = true});
  FillPageCache(session);
  VisitCloneMemory(
      session,
      fmt::format("iif((SELECT max(a) > '' FROM cached), iif({}, fault_read(0)))", kIsCachedText));
  EXPECT_EQ(trap_count.Value() - initial_trap_count, 1);
  VisitCloneMemory(other, fmt::format("iif({}, fault_read(0))", kIsCachedText));
  EXPECT_EQ(trap_count.Value() - initial_trap_count, 1);
}

SQL_TEST(SandboxTest, CloneHoldsNoStrayWriteOfTheEarlierClone) {
  const auto& trap_count =
      RegisterCounter("wakedb_sql_traps_total", "Times that the sandbox stopped SQLite",
                      {{"cause", "speculation"}});
  const std::string trap_on_text = fmt::format("iif({}, fault_read(0))", kIsCachedText);
  // In a range that the clone omits, and beyond the guest's heap.
  for (const size_t address : {2 * kMiB, 4 * kMiB - 512}) {
    const double initial_trap_count = trap_count.Value();
    TestDatabase other_database({}, 4096, MakePageGranularOptions(4096));
    TestSession other(other_database, {.fault_functions = true});
    FillPageCache(other);
    TestDatabase database({}, 4096, MakePageGranularOptions(4096));
    TestSession session(database, {.fault_functions = true});
    FillPageCache(session);
    VisitCloneMemory(session,
                     fmt::format("iif(address = {}, fault_write(address, 0x5353535353535353) + {})",
                                 address, trap_on_text));
    EXPECT_EQ(trap_count.Value() - initial_trap_count, 1);
    VisitCloneMemory(other, fmt::format("iif(address = {}, {})", address, trap_on_text));
    EXPECT_EQ(trap_count.Value() - initial_trap_count, 1) << "address " << address;
  }
}

TEST(SandboxTest, SlowSpeculationEndsWithinItsBudget) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    TestDatabase database({}, 4096, MakePageGranularOptions(4096));
    // Each row takes a fraction of a timer tick, and makes a request that costs almost nothing.
    const std::string sql = MakeColdQuery(
        database,
        fmt::format("({})",
                    MakeSeriesQuery(1'000'000, "instr(zeroblob(500000 + n % 2), x'01') + " +
                                                   CallHost(kHostGenerateRandom, 0, 0, 0, 0))));
    const Duration start_cpu_time = GetProcessCpuTime();
    EXPECT_EQ(TestSession(database, {.fault_functions = true}).QueryValue(sql), Value(1));
    EXPECT_LT(GetProcessCpuTime() - start_cpu_time, 600ms);
  });
}

TEST(SandboxMappings, PoolKeepsReusedMemoriesResident) {
  constexpr size_t kUsedBytes = kGuestStackBytes + 512 * kKiB;
  EXPECT_EQ(TrimLinearMemoryPool(SIZE_MAX, /*min_age=*/0), 0);
  LinearMemory::CreateMemory()->GrowAndPopulate(kUsedBytes);
  // These uses touch no page.
  for (int use = 0; use < 4; ++use) {
    EXPECT_EQ(TrimLinearMemoryPool(SIZE_MAX, /*min_age=*/1), 1);
    const LinearMemory memory = LinearMemory::CreateMemory().value();
    unsigned char page_state = 0;
    ASSERT_EQ(mincore(memory.GetData() + kUsedBytes - 64 * kKiB, 1, &page_state), 0);
    EXPECT_EQ(page_state & 1, 1);
  }
  EXPECT_EQ(TrimLinearMemoryPool(SIZE_MAX, /*min_age=*/1), 1);
  EXPECT_EQ(TrimLinearMemoryPool(SIZE_MAX, /*min_age=*/1), 0);
}

TEST(SandboxMappings, LittleMoreThanTheUsedMemoryIsAccessible) {
  LinearMemory memory = LinearMemory::CreateMemory().value();
  memory.GrowTo(65 * kMiB);
  EXPECT_EQ(madvise(memory.GetData() + 64 * kMiB, 1 * kMiB, MADV_POPULATE_WRITE), 0);
  EXPECT_EQ(madvise(memory.GetData() + 68 * kMiB, 64 * kKiB, MADV_POPULATE_WRITE), -1);
}

TEST(SandboxMappings, InstanceLimitLeavesMappingsForFiberStacks) {
  constexpr size_t kDefaultMaxMapCount = 65'530;
  EXPECT_EQ(ComputeMaxLinearMemoryCount(kDefaultMaxMapCount, false), 24'000);
  EXPECT_EQ(ComputeMaxLinearMemoryCount(262'144, true), 24'000);
  const size_t memory_count = ComputeMaxLinearMemoryCount(kDefaultMaxMapCount, true);
  EXPECT_GE(memory_count, 8'000);
  const size_t stack_count = kDefaultMaxMapCount / 2 - memory_count;
  EXPECT_GE(stack_count, 24'000);
}

}  // namespace
}  // namespace wakedb
