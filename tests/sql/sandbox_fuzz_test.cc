// Seeded campaigns with the fault functions. SANDBOX_FUZZ_SEED is the first seed, and
// SANDBOX_FUZZ_COUNT the number of seeds. A seed fixes the SQL, but not the timer ticks.

#include <fmt/format.h>

#include <random>

#include "base/metrics.h"
#include "runtime/real/real_runtime.h"
#include "sandbox/instance.h"
#include "storage/database_file.h"
#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

constexpr uint32_t kPageSizes[] = {512, 1024, 4096};

// Each has a placeholder for one expression.
constexpr const char* kStatements[] = {
    "SELECT count(*), sum(length(body)), max({}) FROM items",
    "SELECT id, {} FROM items WHERE name BETWEEN '3' AND '5' AND length(body) ORDER BY name",
    "SELECT sum(a.id), max({}) FROM links JOIN items a ON a.id = target WHERE source > '6'",
    "SELECT rowid, {} FROM search WHERE search MATCH 'w7' ORDER BY rank, rowid LIMIT 5",
    "SELECT count(*), max({}) FROM (SELECT DISTINCT name || hex(zeroblob(2000)) FROM items)",
    "UPDATE items SET name = name || 'x' WHERE id % 9 = 0 AND {} IS NOT 'x'",
    "INSERT INTO items SELECT NULL, body, {} FROM items WHERE id % 50 = 1",
    "DELETE FROM links WHERE target % 3 = 0 AND {} IS NOT 'x'",
    "CREATE TABLE IF NOT EXISTS copies AS SELECT name, {} AS value FROM items",
};

std::string CreateDatabaseFile(uint32_t page_size) {
  ReferenceDatabase reference;
  const std::string script = fmt::format(R"(
      PRAGMA page_size = {};
      CREATE TABLE counter AS SELECT 0 value;
      CREATE TABLE items(id INTEGER PRIMARY KEY, name, body);
      CREATE INDEX items_by_name ON items(name, id * 0.5);
      CREATE TABLE links(source, target, PRIMARY KEY (source, target)) WITHOUT ROWID;
      CREATE VIRTUAL TABLE search USING fts5(text);
      WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 800)
      INSERT INTO items SELECT n, printf('%d%.*c', n * 7919 % 1009, n % 60, 'n'),
          printf('%.*c', iif(n % 100, 100, 9000), 'b') FROM s;
      INSERT INTO links SELECT name, id * 31 % 800 FROM items;
      INSERT INTO search SELECT 'w' || (id % 20) || ' ' || name FROM items;
      DELETE FROM items WHERE id BETWEEN 390 AND 410)",
                                         page_size);
  EXPECT_EQ(reference.ExecuteProgram({{{Step::Kind::kSequence, script}}}).at(0).error_message, "");
  return reference.SerializeFile();
}

// One seed's database and SQL.
class FuzzCase {
 public:
  FuzzCase(uint64_t seed, uint32_t page_size, std::string_view file)
      : random_(seed),
        page_size_(page_size),
        page_count_(file.size() / page_size),
        options_(MakeStorageOptions()),
        database_(file, page_size, options_) {
    database_.draw_read_latency = [] { return 1ms; };
    database_.DropCache();
  }

  TestDatabase& GetDatabase() { return database_; }
  uint64_t DrawInteger(uint64_t limit) { return random_() % limit; }

  // Passes the pages through a flush, a compaction, the wake packs and a verification. All of them
  // must accept any content.
  void SleepAndWake() {
    ReadContext context{.deadline = GetTime() + 1min};
    ASSERT_OK(database_.FlushTail());
    PageStore& pages = database_.GetPages();
    StoredSnapshot base = *pages.GetBase();
    if (pages.NeedsCompaction()) {
      ASSERT_OK_AND_ASSIGN(const Compaction compaction, pages.UploadCompaction(1, context));
      ASSERT_TRUE(ApplyCompaction(compaction, base));
    }
    database_.ReopenWithPacks(*database_.GetBucket(), base, options_);
    EXPECT_OK(database_.GetPages().UpdateWakePacks(context));
    EXPECT_OK(VerifyLayers(*database_.GetBucket(), base));
    database_.ReopenWithPacks(*database_.GetBucket(), base, options_);
  }

  std::string GenerateStatement(std::string_view expression) {
    return fmt::format(fmt::runtime(kStatements[DrawInteger(std::size(kStatements))]), expression);
  }

  std::string GenerateFaults() {
    std::vector<std::string> faults(1 + DrawInteger(4));
    std::ranges::generate(faults, [&] { return GenerateFault(); });
    return fmt::format("({})", fmt::join(faults, " + "));
  }

  // Returns a statement that commits mutated copies of pages, and sometimes truncates the file.
  std::string GeneratePageDamage() {
    std::vector<std::string> calls;
    for (size_t page_count = 1 << DrawInteger(6); page_count > 0; --page_count) {
      const uint64_t offset = DrawPageOffset();
      calls.push_back(FormatPageAccess(kHostReadFile, offset));
      for (size_t write_count = DrawInteger(4); write_count > 0; --write_count) {
        const uint64_t mask = uint64_t{UINT64_MAX} >> DrawInteger(8) * 8;
        // Headers and cell pointers are at the start of a page.
        const uint64_t position = DrawInteger(std::min(page_size_ - 8, 12u << DrawInteger(4) * 3));
        calls.push_back(fmt::format(
            "fault_write(page + {0}, fault_read(page + {0}) & ~{1:#x} | {2:#x})", position, mask,
            (DrawInteger(2) == 0 ? random_() : -DrawInteger(2)) & mask));
      }
      calls.push_back(
          FormatPageAccess(kHostWriteFile, DrawInteger(4) == 0 ? DrawPageOffset() : offset));
    }
    if (DrawInteger(8) == 0) calls.push_back(FormatPageAccess(kHostTruncateFile, DrawPageOffset()));
    calls.push_back(FormatPageAccess(kHostCommitFile, 0));
    return fmt::format(
        "WITH buffer(page) AS MATERIALIZED (SELECT fault_copy(zeroblob({}))) "
        "INSERT INTO counter SELECT 0 FROM buffer WHERE ({}) IS 'x'",
        page_size_, fmt::join(calls, " + "));
  }

 private:
  StorageOptions MakeStorageOptions() {
    StorageOptions options =
        DrawInteger(2) == 0 ? StorageOptions() : MakePageGranularOptions(page_size_);
    // A small tree pack holds outlines, and a small write set commits as layers.
    options.tree_pack_bytes = 512 << DrawInteger(7);
    options.max_write_set_memory_bytes = 32 * kKiB << DrawInteger(6);
    return options;
  }

  // Favours the first pages, which are the roots.
  uint64_t DrawPageOffset() {
    return DrawInteger(DrawInteger(8) == 0 ? 12 : page_count_ + 3) * page_size_;
  }

  std::string FormatPageAccess(HostCall call, uint64_t offset) const {
    return fmt::format("fault_call_host({}, 0, page, {}, {})", uint32_t{call}, page_size_, offset);
  }

  // Returns a field of the shared state, or an address in the guest's static data or heap.
  std::string GenerateAddress() {
    const size_t limit = DrawInteger(2) == 0 ? offsetof(SharedState, input_buffer) : 256 * kKiB;
    return fmt::format("fault_get_shared_address() + {}", DrawInteger(limit / 4) * 4);
  }

  std::string GenerateValue() {
    switch (DrawInteger(6)) {
      case 0:
        return std::to_string(DrawInteger(5));
      case 1:
        return std::to_string(DrawInteger(2) == 0 ? DrawInteger(34) : SQLITE_ROW + DrawInteger(2));
      case 2:
        return std::to_string(DrawInteger(2) == 0 ? page_size_ : DrawPageOffset());
      case 3:
        return GenerateAddress();
      case 4:
        return fmt::format("fault_copy(hex(zeroblob({})))", 1 << DrawInteger(14));
      default:
        const uint64_t shift = DrawInteger(64);
        return std::to_string(static_cast<int64_t>(random_()) >> shift);
    }
  }

  std::string GenerateFault() {
    std::array<std::string, 4> values;
    std::ranges::generate(values, [&] { return GenerateValue(); });
    const std::string address = GenerateAddress();
    const uint64_t guest_call = DrawInteger(kGuestEnableFaults);
    const uint64_t host_call = DrawInteger(kHostCallCount + 1);
    switch (DrawInteger(8)) {
      case 0:
        return fmt::format("fault_write({}, {})", DrawInteger(4) == 0 ? values[1] : address,
                           values[0]);
      case 1:
        return fmt::format("fault_replace_result({}, {})", guest_call, values[0]);
      case 2:
      case 3:
        return fmt::format("fault_write_after({}, {}, {})", guest_call, address, values[0]);
      case 4:
        return fmt::format("fault_call_host({}, {})", host_call, fmt::join(values, ", "));
      case 5:
        return fmt::format("fault_call_host({}, 0, {}, {}, {})", host_call, address, page_size_,
                           DrawPageOffset());
      default:
        const uint64_t size_bytes = DrawInteger(9000);
        return fmt::format(
            "fault_call_host({}, min(2, fault_call_host({}, 0, 0, 0, 0)), 100000, {}, {})",
            host_call, int{kHostOpenScratchFile}, size_bytes, DrawInteger(9 * kMiB));
    }
  }

  std::mt19937_64 random_;
  const uint32_t page_size_;
  const size_t page_count_;
  const StorageOptions options_;
  TestDatabase database_;
};

void RunCampaign(const std::function<void(FuzzCase&, std::string_view file)>& run_case) {
  const auto read_variable = [](const char* name, uint64_t default_value) -> uint64_t {
    const char* const text = std::getenv(name);
    return text != nullptr ? std::stoull(text) : default_value;
  };
  std::vector<std::string> files;
  std::ranges::transform(kPageSizes, std::back_inserter(files), CreateDatabaseFile);
  TaskGroup cleanup;
  EXPECT_OK(
      RunConcurrently(read_variable("SANDBOX_FUZZ_COUNT", 30), 4, [&](size_t index) -> Status {
        const uint64_t seed = read_variable("SANDBOX_FUZZ_SEED", 0) + index;
        const std::string& file = files[seed % files.size()];
        auto fuzz_case = std::make_unique<FuzzCase>(seed, kPageSizes[seed % files.size()], file);
        run_case(*fuzz_case, file);
        // The destructor waits for prefetches.
        cleanup.SpawnTask([fuzz_case = std::move(fuzz_case)]() mutable { fuzz_case.reset(); });
        if (!testing::Test::HasFailure()) return {};
        return MakeError(ErrorCode::kInternal, "seed {} or a concurrent one failed", seed);
      }));
}

// Any result is allowed for the hostile database.
TEST(SandboxFuzzTest, HostileGuestAndPagesHarmNoOtherDatabase) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    TestDatabase other_database;
    TestSession other(other_database);
    other.RunScript("CREATE TABLE counter AS SELECT 0 value");
    int64_t program_count = 0;
    int64_t failure_count = 0;
    int64_t damage_count = 0;
    Semaphore other_lock(1);
    RunCampaign([&](FuzzCase& fuzz_case, std::string_view) {
      constexpr SqlOptions kOptions{.read_statement_timeout = 200ms,
                                    .write_statement_timeout = 200ms,
                                    .max_result_bytes = 1 * kMiB,
                                    .max_connection_memory_bytes = 32 * kMiB,
                                    .max_temporary_bytes = 8 * kMiB,
                                    .fault_functions = true};
      constexpr const char* kOtherStatements[] = {
          "BEGIN",
          "SAVEPOINT s",
          "COMMIT",
          "ROLLBACK",
          "VACUUM",
          "DROP TABLE links",
          "PRAGMA analysis_limit = 9",
          "PRAGMA data_version",
          "PRAGMA quick_check",
          "ALTER TABLE counter ALTER COLUMN value TO value TEXT",
          "CREATE TEMP TABLE counter(value)"};
      TestDatabase& database = fuzz_case.GetDatabase();
      for (int round = 0; round < 4; ++round) {
        if (const Lsn lsn = database.GetHeadLsn(); fuzz_case.DrawInteger(3) == 0) {
          std::ignore = TestSession(database, kOptions, 2 * kMiB)
                            .TryProgram(MakeProgram({fuzz_case.GeneratePageDamage()}));
          damage_count += database.GetHeadLsn() > lsn;
        }
        fuzz_case.SleepAndWake();
        TestSession session(database, kOptions, 2 * kMiB);
        session.is_read_only = fuzz_case.DrawInteger(4) == 0;
        const Lsn initial_lsn = database.GetHeadLsn();
        for (int index = 0; index < 3; ++index) {
          Program program = MakeProgram(
              {"SELECT :name, " + fuzz_case.GenerateFaults(),
               kOtherStatements[fuzz_case.DrawInteger(std::size(kOtherStatements))],
               fuzz_case.GenerateStatement(index == 2 ? fuzz_case.GenerateFaults() : "0")});
          program.steps[0].named_arguments = {{"name", std::string(index * 1000, 'a')}};
          program.steps.push_back({Step::Kind::kDescribe, program.steps[0].sql});
          const bool is_usable = session.TryProgram(program).has_value();
          ASSERT_TRUE(other_lock.AcquirePermit(kNoDeadline));
          EXPECT_EQ(other.QueryValue("UPDATE counter SET value = value + 1 RETURNING value"),
                    Value(++program_count));
          other_lock.ReleasePermit();
          failure_count += !is_usable;
          if (!is_usable) break;
        }
        EXPECT_TRUE(!session.is_read_only || database.GetHeadLsn() == initial_lsn);
      }
    });
    fmt::print("{} programs, {} stopped, {} commits of damaged pages\n", program_count,
               failure_count, damage_count);
    EXPECT_GT(failure_count, 0);
    EXPECT_LT(failure_count, program_count / 2);
    EXPECT_GT(damage_count, 0);
    EXPECT_EQ(other.QueryValue("PRAGMA integrity_check"), Value("ok"));
  });
}

TEST(SandboxFuzzTest, HostileSpeculationChangesNoAnswer) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    const auto& trap_count =
        RegisterCounter("wakedb_sql_traps_total", "", {{"cause", "speculation"}});
    const double initial_trap_count = trap_count.Value();
    RunCampaign([](FuzzCase& fuzz_case, std::string_view file) {
      ReferenceDatabase reference(file);
      for (int round = 0; round < 3; ++round) {
        fuzz_case.SleepAndWake();
        Program program;
        Program reference_program;
        for (int index = 0; index < 3; ++index) {
          // The first field of the shared state is SpeculationState::is_active.
          const std::string fault = fmt::format(
              "iif(fault_read(fault_get_shared_address()) & 1, {}, 0)", fuzz_case.GenerateFaults());
          std::string sql = fuzz_case.GenerateStatement(fault);
          program.steps.push_back({.sql = sql});
          reference_program.steps.push_back(
              {.sql = sql.replace(sql.find(fault), fault.size(), "0")});
        }
        TestSession session(fuzz_case.GetDatabase(), {.fault_functions = true});
        const std::vector<StepResult> expected = reference.ExecuteProgram(reference_program);
        for (size_t index = 0; const StepResult& result : session.RunProgram(program)) {
          EXPECT_EQ(result.error_message, "") << program.steps[index].sql;
          EXPECT_EQ(result.rows, expected[index].rows) << program.steps[index].sql;
          ++index;
        }
        if (round < 2) continue;
        const Program dump = reference.MakeDumpProgram();
        EXPECT_OK(CompareResults(dump, reference.ExecuteProgram(dump), session.RunProgram(dump)));
      }
    });
    fmt::print("{} traps in speculation\n", trap_count.Value() - initial_trap_count);
    EXPECT_GT(trap_count.Value(), initial_trap_count);
  });
}

}  // namespace
}  // namespace wakedb
