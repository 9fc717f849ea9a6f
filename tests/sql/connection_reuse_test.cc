// Runs random streams on reused connections, and on a copy of the database where every transaction
// gets a new connection. All results must be the same.

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <deque>

#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

struct Workload {
  std::string name;
  std::string schema;
  // Each {a|b} is replaced by one alternative. Arguments follow the text, each after " # ".
  std::vector<std::string> writes;
  std::vector<std::string> reads;
};

void PrintTo(const Workload& workload, std::ostream* output) { *output << workload.name; }

std::vector<Workload> ListWorkloads() {
  std::vector<Workload> workloads = {
      {"Rtree",
       "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high); CREATE TABLE points(id UNIQUE);"
       "CREATE TRIGGER add_box AFTER INSERT ON points "
       "BEGIN INSERT INTO boxes VALUES (NULL, new.id, new.id); END;"
       "CREATE TABLE counter AS SELECT 0 AS n;",
       {"INSERT {|OR ROLLBACK|OR FAIL} INTO boxes VALUES (NULL, 1, 2), (NULL, {1|3}, 2)",
        "INSERT INTO points VALUES ({1|2|3|4}), ({1|2|3|4})", "DELETE FROM {points|boxes}",
        "UPDATE counter SET n = n + 1"},
       {"SELECT * FROM {boxes|points|counter}", "SELECT rtreecheck('boxes')"}},
      {"PartialIndex",
       "CREATE TABLE orders(archived, status, total);"
       "INSERT INTO orders VALUES (0, 'open', 1), (0, 'paid', 2), (1, 'open', 4), (1, 'paid', 8);"
       "CREATE INDEX by_open ON orders(total) WHERE archived = 0 AND status = 'open';",
       {"CREATE INDEX by_open ON orders(total) WHERE archived = 0 {|AND status = 'open'}",
        "DROP INDEX by_open", "ANALYZE orders",
        "UPDATE orders SET total = total + 1 WHERE archived = ? AND status = ? AND total > 0"
        " # {0|1} # {open|paid}"},
       {"SELECT sum(total) FROM orders WHERE archived = ? AND status = ? AND total > 0"
        " # {0|1} # {open|paid}",
        "SELECT total FROM orders WHERE status LIKE ? ORDER BY 1 LIMIT ? # {o%|p%} # {1|2}"}},
      {"SchemaChange",
       "CREATE TABLE users(a, b, c, d CHECK (d IS NOT a)); CREATE VIEW phones AS SELECT b FROM "
       "users;"
       "INSERT INTO users VALUES ('a', 'b', 'c', 'd');",
       {"ALTER TABLE users DROP COLUMN {a|b|c|e}", "ALTER TABLE users ADD COLUMN {c|e}",
        "ALTER TABLE users RENAME COLUMN {c|e} TO {b|c|e}",
        "CREATE VIRTUAL TABLE absent USING absent_module", "UPDATE users SET {b|c|e} = {1|2|3}",
        "{CREATE TABLE other(a)|DROP TABLE other}"},
       {"SELECT {*|b|c|e} FROM users", "PRAGMA table_info({users|other})"}},
      {"View",
       "CREATE VIEW plans AS SELECT * FROM (VALUES (0));",
       {"DROP VIEW plans", "CREATE VIEW plans AS SELECT * FROM (VALUES ({1|2|3}))",
        "CREATE VIEW plans AS WITH c(x) AS (SELECT {4|5}) SELECT * FROM c"},
       {"SELECT * FROM plans"}},
      {"ForeignKey",
       "CREATE TABLE parent(id INTEGER PRIMARY KEY); CREATE TABLE child(id REFERENCES parent);"
       "CREATE TABLE restricted(id REFERENCES parent ON DELETE RESTRICT DEFERRABLE INITIALLY "
       "DEFERRED);",
       {"INSERT INTO {parent|child|restricted} VALUES (?) # {1|2}",
        "DELETE FROM {parent|child|restricted} WHERE id = ? # {1|2}",
        "PRAGMA defer_foreign_keys = ON"},
       {"SELECT * FROM {parent|child|restricted}", "PRAGMA defer_foreign_keys"}},
      {"FullText",
       "CREATE VIRTUAL TABLE text5 USING fts5(a, b); CREATE VIRTUAL TABLE text4 USING fts4(a, b);"
       "INSERT INTO text5 VALUES ('x', 'y'), ('y', 'x');",
       {"INSERT INTO text5(text5, rank) VALUES ('rank', 'bm25({1|5|9}, {2|7})')",
        "INSERT INTO text5(text5) VALUES ('{rebuild|optimize}')",
        "INSERT INTO {text4|text5}(rowid, a) VALUES ({3|4|5}, 'x x'), ({3|4|5}, 'x y')",
        "DELETE FROM {text4|text5} WHERE rowid > 2"},
       {"SELECT rowid, rank FROM text5('x') ORDER BY rank",
        "SELECT docid FROM text4 WHERE text4 MATCH 'x'"}},
      {"Pragma",
       "CREATE TABLE names(name CHECK (name <> 'bad'));"
       "CREATE INDEX by_name ON names(name) WHERE name LIKE 'a%';",
       {"INSERT INTO names VALUES ('{ann|Ann|bad}')", "DELETE FROM names",
        "PRAGMA case_sensitive_like = {ON|OFF|OFF|OFF}", "PRAGMA user_version = {1|2}",
        "PRAGMA {ignore_check_constraints|reverse_unordered_selects|query_only} = {ON|OFF|OFF}"},
       {"SELECT * FROM names {|WHERE name LIKE 'a%'}", "SELECT count(*) FROM temp.sqlite_schema",
        "SELECT * FROM {pragma_user_version|json_each('[1]')|pragma_module_list} ORDER BY 1",
        "PRAGMA {database_list|integrity_check}"}}};
  Workload combined{"Combined"};
  for (const Workload& workload : workloads) {
    combined.schema += workload.schema;
    std::ranges::copy(workload.writes, std::back_inserter(combined.writes));
    std::ranges::copy(workload.reads, std::back_inserter(combined.reads));
  }
  workloads.push_back(std::move(combined));
  return workloads;
}

bool DrawOneIn(uint64_t count) { return GenerateRandom() % count == 0; }

std::string DrawElement(const std::vector<std::string>& elements) {
  return elements[GenerateRandom() % elements.size()];
}

Step ExpandPattern(std::string pattern) {
  for (size_t start = 0; (start = pattern.find('{')) != std::string::npos;) {
    const size_t length = pattern.find('}') - start;
    pattern.replace(start, length + 1,
                    DrawElement(absl::StrSplit(pattern.substr(start + 1, length - 1), '|')));
  }
  const std::vector<std::string> parts = absl::StrSplit(pattern, " # ");
  Step step{.sql = parts[0]};
  for (const std::string& part : std::span(parts).subspan(1)) {
    step.positional_arguments.push_back(
        absl::ascii_isdigit(part[0]) ? Value(int64_t{std::stoi(part)}) : Value(part));
  }
  return step;
}

// Refuses every commit, as after a conflict of an optimistic execution.
class ConflictingHost final : public TransactionHost {
 public:
  explicit ConflictingHost(TestDatabase& database) : database_(database) {}

  SnapshotRef BeginRead(bool may_write) override { return database_.BeginRead(may_write); }
  Result<std::shared_ptr<WriteSet>> BeginWrite() override { return database_.BeginWrite(); }
  bool RetainWriteLock() override { return false; }
  Status CommitWrite(WriteSet&) override { return MakeError(ErrorCode::kUnavailable, "conflict"); }

 private:
  TestDatabase& database_;
};

class StreamExecutor {
 public:
  static constexpr size_t kStreamCount = 3;

  StreamExecutor(const std::string& schema, bool reuses_connections)
      : reuses_connections_(reuses_connections) {
    TestSession(database_).RunScript(schema);
  }

  Result<StepResult> ExecuteStep(size_t stream_index, const Step& step) {
    Stream& stream = streams_[stream_index];
    const bool is_perturbed = reuses_connections_ && !stream.connection;
    if (is_perturbed && std::ranges::none_of(streams_, &Stream::IsBound)) {
      if (DrawOneIn(8)) database_.DropCache();
      if (ConflictingHost host(database_); DrawOneIn(4)) {
        Stream discarded{stream.state};
        std::ignore = ExecuteOnHost(host, discarded, step, /*may_stop_at_miss=*/false);
      }
    }
    std::string events;
    if (is_perturbed && IsStatelessRead({{step}})) {
      const PortableState initial_state = stream.state;
      ASSIGN_OR_RETURN(events, ExecuteOnHost(database_, stream, step, /*may_stop_at_miss=*/true));
      if (events.empty()) stream.state = initial_state;
    }
    if (events.empty()) {
      ASSIGN_OR_RETURN(events, ExecuteOnHost(database_, stream, step, /*may_stop_at_miss=*/false));
    }
    ASSIGN_OR_RETURN(const std::vector<StepResult> results, CollectResults(events));
    return results.at(0);
  }

  void CloseStream(size_t stream_index) { streams_[stream_index] = {}; }
  size_t GetReuseCount() const { return reuse_count_; }
  Lsn GetHeadLsn() { return database_.GetHeadLsn(); }

 private:
  struct Stream {
    bool IsBound() const { return connection != nullptr; }

    PortableState state;
    std::unique_ptr<Connection> connection;
  };

  // Returns the encoded results, which are empty after a stop at a miss.
  Result<std::string> ExecuteOnHost(TransactionHost& host, Stream& stream, const Step& step,
                                    bool may_stop_at_miss) {
    std::unique_ptr<Connection>& pooled = pool_[GenerateRandom() % pool_.size()];
    if (!stream.connection && pooled) {
      stream.connection.swap(pooled);
      ++reuse_count_;
    } else if (!stream.connection) {
      ASSIGN_OR_RETURN(stream.connection, OpenConnection(kPageSize, kGiB, {}));
    }
    ReadContext read_context;
    std::string events;
    ExecutionContext context{host, read_context, stream.state, events};
    context.may_stop_at_miss = may_stop_at_miss;
    RETURN_IF_ERROR(stream.connection->ExecuteProgram({{step}}, context));
    if (stream.connection->IsBoundToSession()) return events;
    const auto empty_slot = std::ranges::find_if(pool_, std::logical_not());
    if (reuses_connections_ && stream.connection->IsReusable() && empty_slot != pool_.end())
      empty_slot->swap(stream.connection);
    stream.connection = nullptr;
    return events;
  }

  static constexpr uint32_t kPageSize = 1024;

  const bool reuses_connections_;
  TestDatabase database_{{}, kPageSize, MakePageGranularOptions(kPageSize)};
  std::array<Stream, kStreamCount> streams_;
  std::array<std::unique_ptr<Connection>, kStreamCount> pool_;
  size_t reuse_count_ = 0;
};

std::deque<Step> GenerateTransaction(const Workload& workload, bool may_write) {
  const auto draw_statement = [&] {
    return ExpandPattern(
        DrawElement(may_write && !DrawOneIn(3) ? workload.writes : workload.reads));
  };
  if (!DrawOneIn(may_write ? 2 : 4)) return {draw_statement()};
  std::deque<Step> steps = {ExpandPattern(may_write ? "BEGIN {|IMMEDIATE}" : "BEGIN")};
  while (!DrawOneIn(4)) {
    steps.push_back(DrawOneIn(6) ? ExpandPattern("{SAVEPOINT|ROLLBACK TO} s") : draw_statement());
    if (DrawOneIn(10)) steps.back() = {Step::Kind::kDescribe, steps.back().sql};
  }
  steps.push_back(ExpandPattern("{COMMIT|COMMIT|ROLLBACK}"));
  return steps;
}

void CompareWithNewConnections(const Workload& workload) {
  constexpr size_t kStepCount = 800;
  constexpr size_t kReportedStepCount = 40;
  StreamExecutor pooled(workload.schema, /*reuses_connections=*/true);
  StreamExecutor reference(workload.schema, /*reuses_connections=*/false);
  std::array<std::deque<Step>, StreamExecutor::kStreamCount> pending_steps;
  std::deque<std::string> history;
  // One stream writes at a time, so that none waits for the write lock.
  size_t writer_index = 0;
  for (size_t step_index = 0; step_index < kStepCount; ++step_index) {
    const size_t index = DrawOneIn(2) ? writer_index : GenerateRandom() % pending_steps.size();
    std::deque<Step>& steps = pending_steps[index];
    if (steps.empty()) {
      if (pending_steps[writer_index].empty()) writer_index = index;
      if (DrawOneIn(5)) {
        pooled.CloseStream(index);
        reference.CloseStream(index);
      }
      steps = GenerateTransaction(workload, index == writer_index);
    }
    const Step step = steps.front();
    steps.pop_front();
    history.push_back(fmt::format("stream {}: {}", index, step.sql));
    if (history.size() > kReportedStepCount) history.pop_front();
    SCOPED_TRACE(absl::StrJoin(history, "\n"));

    const Result<StepResult> expected = reference.ExecuteStep(index, step);
    const Result<StepResult> actual = pooled.ExecuteStep(index, step);
    ASSERT_OK(expected);
    ASSERT_OK(actual);
    ASSERT_EQ(actual->error_message, expected->error_message);
    ASSERT_EQ(actual->error_code, expected->error_code);
    ASSERT_EQ(actual->column_names, expected->column_names);
    ASSERT_EQ(actual->rows, expected->rows);
    ASSERT_EQ(actual->summary.affected_row_count, expected->summary.affected_row_count);
    ASSERT_EQ(actual->summary.last_insert_rowid, expected->summary.last_insert_rowid);
    ASSERT_EQ(actual->summary.is_autocommit, expected->summary.is_autocommit);
    ASSERT_EQ(pooled.GetHeadLsn(), reference.GetHeadLsn());
    // A violated deferred constraint leaves the transaction open.
    if (step.sql == "COMMIT" && !expected->error_code.empty()) steps.push_back({.sql = "ROLLBACK"});
  }
  EXPECT_GT(pooled.GetReuseCount(), kStepCount / 20);
  EXPECT_GT(pooled.GetHeadLsn(), 5);
}

class ConnectionReuseTest : public testing::TestWithParam<Workload> {};

TEST_P(ConnectionReuseTest, MatchesNewConnections) {
  // --gtest_random_seed selects other seeds.
  constexpr uint64_t kSeedCount = 12;
  const uint64_t first_seed = GTEST_FLAG_GET(random_seed) * kSeedCount;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RunSimulation(seed, [](Simulation&) { CompareWithNewConnections(GetParam()); });
  }
}

INSTANTIATE_TEST_SUITE_P(Workloads, ConnectionReuseTest, testing::ValuesIn(ListWorkloads()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace wakedb
