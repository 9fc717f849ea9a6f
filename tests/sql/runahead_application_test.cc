// Bounds the rounds and GETs of the statements that applications and ORMs send. The tree pack holds
// the interior pages, so the minimum number of rounds is the depth of the dependencies between
// rows, which bench::ReferenceDatabase derives from the bytecode of plain SQLite.

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "bench/cold/reference_database.h"
#include "sandbox/guest/abi.h"
#include "tests/sql/test_database.h"
#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

constexpr size_t kPageSize = 1024;

struct KeyType {
  const char* name;
  const char* column_type;
  const char* table_options;
  // The key of row number `$1`.
  const char* expression;
};

constexpr KeyType kKeyTypes[] = {
    {"Integer", "INTEGER", "", "($1)"},
    {"Text", "TEXT", "STRICT", "printf('%016x', ($1) * 2654435761 % 4294967296)"},
    {"Blob", "BLOB", "WITHOUT ROWID",
     "CAST(printf('%08x', ($1) * 2654435761 % 4294967296) AS BLOB)"},
};

// `{n}` stands for the key of row number n.
constexpr char kSchemaSql[] = R"sql(
  PRAGMA page_size = 1024;
  PRAGMA foreign_keys = OFF;
  CREATE TABLE users(id $KEY PRIMARY KEY, email TEXT NOT NULL UNIQUE COLLATE NOCASE,
    name TEXT NOT NULL, score INT NOT NULL CHECK (score >= 0), deleted_at INT,
    settings TEXT CHECK (json_valid(settings) IS 1),
    plan INT AS (settings ->> 'plan'), padding TEXT) $OPTIONS;
  CREATE INDEX users_by_name ON users(lower(name));
  CREATE INDEX users_by_plan ON users(plan);
  CREATE TABLE projects(id $KEY PRIMARY KEY, owner $KEY NOT NULL REFERENCES users,
    issue_count INT NOT NULL, watchers TEXT, padding TEXT) $OPTIONS;
  CREATE TABLE issues(id $KEY PRIMARY KEY, project $KEY NOT NULL REFERENCES projects ON DELETE CASCADE,
    author $KEY NOT NULL REFERENCES users, assignee $KEY REFERENCES users, parent $KEY,
    state TEXT NOT NULL, created_at INT NOT NULL, votes INT NOT NULL, padding TEXT) $OPTIONS;
  CREATE INDEX issues_by_project ON issues(project, created_at DESC);
  CREATE INDEX issues_by_author ON issues(author);
  CREATE INDEX issues_by_parent ON issues(parent);
  CREATE INDEX issues_by_time ON issues(created_at);
  CREATE INDEX open_issues ON issues(assignee) WHERE state = 'open';
  CREATE TABLE comments(id $KEY PRIMARY KEY, issue $KEY NOT NULL REFERENCES issues ON DELETE CASCADE,
    author $KEY NOT NULL REFERENCES users, created_at INT NOT NULL, padding TEXT) $OPTIONS;
  CREATE INDEX comments_by_issue ON comments(issue, created_at);
  CREATE TABLE labels(id $KEY PRIMARY KEY, parent $KEY REFERENCES labels, padding TEXT) $OPTIONS;
  CREATE TABLE issue_labels(issue $KEY REFERENCES issues ON DELETE CASCADE,
    label $KEY REFERENCES labels, PRIMARY KEY (issue, label)) $OPTIONS;
  CREATE TABLE events(id INTEGER PRIMARY KEY AUTOINCREMENT, subject $KEY NOT NULL, padding TEXT);
  CREATE INDEX events_by_subject ON events(subject);
  CREATE VIEW issue_details AS SELECT i.*, u.name FROM issues i JOIN users u ON u.id = i.author;
  CREATE VIEW latest_issues AS
    SELECT * FROM issues WHERE state = 'closed' ORDER BY created_at DESC LIMIT 10;

  CREATE TEMP TABLE numbers AS WITH RECURSIVE r(n) AS
    (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT 60000) SELECT n, printf('%60d', n) text FROM r;
  INSERT INTO users SELECT {n}, 'User' || n, 'Name' || (n % 500), n, NULL,
    json_object('plan', n % 499), text FROM numbers LIMIT 10000;
  INSERT INTO projects SELECT {n}, {n * 7919 % 10000 + 1}, 40,
    json_array('user' || n, 'user' || (n + 3000), 'user' || (n + 6000)), text FROM numbers LIMIT 4000;
  INSERT INTO issues SELECT {n}, {n % 499 + 1}, {n * 7919 % 997 * 10 + 1}, {n * 613 % 251 * 39 + 1}, {n / 4},
    iif(n % 4, 'closed', 'open'), n, n * 31 % 101, text FROM numbers LIMIT 20000;
  INSERT INTO comments SELECT {n}, {n * 7919 % 20000 + 1}, {n * 613 % 9973 + 1}, n, text FROM numbers;
  INSERT INTO labels SELECT {n}, NULL, text FROM numbers LIMIT 5000;
  INSERT INTO issue_labels SELECT {n % 20000 + 1}, {n * 613 % 4999 + 1} FROM numbers LIMIT 40000;
  INSERT INTO events SELECT NULL, {n * 613 % 997}, text FROM numbers LIMIT 20000;

  CREATE TRIGGER count_issue AFTER INSERT ON issues BEGIN
    UPDATE projects SET issue_count = issue_count + 1 WHERE id = new.project;
    INSERT INTO events(subject) VALUES (new.author);
  END;
  CREATE TRIGGER record_state AFTER UPDATE OF state ON issues BEGIN
    INSERT INTO events(subject) VALUES (old.author);
  END;
)sql";

struct Cost {
  int64_t round_count = 0;
  int64_t get_count = 0;
};

struct Shape {
  const char* name;
  const char* sql;
  // Whether the data decides how far a loop runs: a filter under a LIMIT, or a recursion.
  bool is_open_ended = false;
};

constexpr Shape kShapes[] = {
    {"InList",
     "SELECT * FROM users WHERE id IN ({5}, {900}, {1800}, {2700}, {3600}, {4500}, {5400}, "
     "{6300})"},
    {"NoCaseIndex", "SELECT * FROM users WHERE email IN ('USER5', 'user900', 'uSer7000')"},
    {"LikePrefix", "SELECT * FROM users WHERE email LIKE 'user12%' LIMIT 20"},
    {"ExpressionIndex", "SELECT * FROM users WHERE lower(name) = 'name77'"},
    {"GeneratedColumn", "SELECT * FROM users WHERE plan = 77"},
    {"PartialIndex", "SELECT * FROM issues WHERE assignee = {40} AND state = 'open'"},
    {"FirstRow", "SELECT * FROM issues WHERE author = {71} LIMIT 1"},
    {"FirstRowWithJoins",
     "SELECT * FROM issues i JOIN users a ON a.id = i.author JOIN users b ON b.id = i.assignee "
     "JOIN projects p ON p.id = i.project WHERE i.id = {7000} LIMIT 1"},
    {"Or", "SELECT * FROM issues WHERE author = {71} OR project = {77}"},
    {"Page", "SELECT * FROM issues i WHERE i.project = {77} ORDER BY i.created_at DESC LIMIT 20"},
    {"KeysetPage",
     "SELECT * FROM issues WHERE (project, created_at) > ({77}, 9000) ORDER BY project, created_at "
     "DESC LIMIT 20"},
    {"ClusteredPage", "SELECT * FROM events WHERE id < 9000 ORDER BY id DESC LIMIT 200"},
    {"OffsetPage", "SELECT * FROM issues ORDER BY author LIMIT 20 OFFSET 1000"},
    {"CommaOffsetPage", "SELECT * FROM issues WHERE votes >= 0 ORDER BY author LIMIT 1, 50"},
    {"FilteredPage", "SELECT * FROM issues WHERE state = 'closed' ORDER BY project LIMIT 20"},
    {"InFilterPage",
     "SELECT * FROM issues WHERE state IN ('closed', 'new', 'stale') ORDER BY project LIMIT 20"},
    {"NotNullPage",
     "SELECT * FROM issues WHERE nullif(state, 'open') IS NOT NULL ORDER BY project LIMIT 20"},
    {"SelectivePage", "SELECT * FROM issues WHERE votes < 10 ORDER BY project LIMIT 20", true},
    {"SortedPage", "SELECT * FROM issues WHERE project IN ({77}, {300}) ORDER BY votes LIMIT 5"},
    {"FloatLimit", "SELECT * FROM issues WHERE votes >= 0 ORDER BY author LIMIT 60.0"},
    {"ComputedLimit", "SELECT * FROM issues ORDER BY author LIMIT min(60, 100) + 1"},
    {"PartialSort", "SELECT * FROM issues ORDER BY author, votes LIMIT 30"},
    {"SelectivePartialSort",
     "SELECT * FROM issues WHERE votes < 3 ORDER BY project, created_at DESC, state LIMIT 20",
     true},
    {"WindowOverPartialSort",
     "SELECT rank() OVER (PARTITION BY project ORDER BY created_at) FROM issues WHERE project IN "
     "({20}, {77}, {140}, {200}, {300}, {400})"},
    {"SortedInList",
     "SELECT * FROM issues WHERE project IN ({77}, {300}, {400}) AND state = 'closed' ORDER BY "
     "created_at DESC LIMIT 5"},
    {"GroupedPage", "SELECT author, sum(votes) FROM issues GROUP BY author LIMIT 3"},
    {"GroupedJoinPage",
     "SELECT i.*, count(c.padding) FROM issues i LEFT JOIN comments c ON c.issue = i.id WHERE "
     "i.author = {71} GROUP BY i.id ORDER BY i.id LIMIT 10"},
    {"DistinctPage",
     "SELECT DISTINCT i.* FROM issues i JOIN issue_labels x ON x.issue = i.id WHERE project = {77} "
     "ORDER BY created_at DESC LIMIT 20"},
    {"MergedPage",
     "SELECT created_at, votes FROM issues WHERE project = {77} UNION ALL SELECT created_at, votes "
     "FROM issues WHERE project = {300} ORDER BY 1 DESC LIMIT 20"},
    {"SubqueryPage",
     "SELECT * FROM (SELECT * FROM issues WHERE project = {77} ORDER BY created_at DESC LIMIT 20) "
     "i LEFT JOIN comments c ON c.issue = i.id ORDER BY votes"},
    {"SoftDeletedPage",
     "SELECT * FROM users WHERE plan > 77 AND deleted_at IS NULL ORDER BY plan LIMIT 20"},
    {"CasePage",
     "SELECT iif(votes > 5, 1, 0), coalesce(deleted_at, 0) FROM issues i JOIN users u ON u.id = "
     "author WHERE project = {77} ORDER BY created_at LIMIT 20"},
    {"StarJoin",
     "SELECT * FROM issues i INNER JOIN users a ON a.id = i.author INNER JOIN users b ON b.id = "
     "i.assignee INNER JOIN issues p ON p.id = i.parent WHERE i.project = {77} ORDER BY "
     "i.created_at DESC LIMIT 20"},
    {"FilteredStarJoin",
     "SELECT * FROM issues i JOIN users a ON a.id = i.author JOIN projects p ON p.id = i.project "
     "JOIN users b ON b.id = i.assignee WHERE i.created_at > 5000 AND state = 'closed' ORDER BY "
     "i.created_at LIMIT 20"},
    {"StarLeftJoin",
     "SELECT * FROM issues i LEFT JOIN users a ON a.id = i.author LEFT JOIN users b ON b.id = "
     "i.assignee LEFT JOIN issues p ON p.id = i.parent WHERE i.project = {77} ORDER BY "
     "i.created_at DESC LIMIT 20"},
    {"ChainJoin",
     "SELECT * FROM issues i JOIN projects p ON p.id = i.project JOIN users u ON u.id = p.owner "
     "WHERE i.author = {71} LIMIT 20"},
    {"ChildJoin",
     "SELECT * FROM issues i JOIN comments c ON c.issue = i.id JOIN users u ON u.id = c.author "
     "WHERE i.project = {77} ORDER BY i.created_at DESC LIMIT 20"},
    {"FilteredJoin",
     "SELECT * FROM issues i JOIN users u ON u.id = i.author AND u.score % 3 = 0 JOIN projects p "
     "ON p.id = i.project WHERE i.created_at > 5000 ORDER BY i.created_at LIMIT 20",
     true},
    {"ManyToMany",
     "SELECT l.* FROM issues i JOIN issue_labels x ON x.issue = i.id JOIN labels l ON l.id = "
     "x.label WHERE i.author = {71}"},
    {"AntiJoin",
     "SELECT i.* FROM issues i LEFT JOIN issues c ON c.parent = i.id WHERE i.project = {77} AND "
     "c.id IS NULL ORDER BY i.created_at LIMIT 5",
     true},
    {"CountSubquery",
     "SELECT *, (SELECT count(*) FROM comments WHERE issue = i.id) FROM issues i WHERE i.project = "
     "{77} ORDER BY i.created_at DESC LIMIT 20"},
    {"LatestSubquery",
     "SELECT *, (SELECT padding FROM comments WHERE issue = i.id ORDER BY created_at DESC LIMIT 1) "
     "FROM issues i WHERE project = {77}"},
    {"JsonSubqueries",
     "SELECT *, (SELECT json_group_array(json_array(padding, (SELECT name FROM users WHERE id = "
     "c.author LIMIT 1))) FROM comments c WHERE issue = i.id) FROM issues i WHERE i.project = {77} "
     "ORDER BY i.created_at DESC LIMIT 20"},
    {"Exists",
     "SELECT * FROM issues i WHERE project IN ({77}, {300}) AND EXISTS (SELECT 1 FROM comments "
     "WHERE issue = i.id AND padding > '')"},
    {"NotExists",
     "SELECT * FROM issues i WHERE project = {77} AND NOT EXISTS (SELECT 1 FROM comments WHERE "
     "issue = i.id) LIMIT 5",
     true},
    {"ExistsInTable", "SELECT EXISTS (SELECT 1 FROM issues WHERE votes > 5)"},
    {"InSubquery",
     "SELECT * FROM users WHERE id IN (SELECT author FROM issues WHERE project = {77})"},
    {"FilteredMaximum", "SELECT max(created_at) FROM issues WHERE votes > 5 AND created_at < 9000"},
    {"BoundFromSameTable",
     "SELECT sum(votes) FROM issues WHERE created_at > (SELECT max(created_at) FROM issues) - "
     "1000"},
    {"DefaultSubquery",
     "SELECT coalesce(votes, (SELECT sum(score) FROM users)) FROM issues WHERE id = {7000}"},
    {"DefaultBound",
     "SELECT sum(votes) FROM issues WHERE created_at > coalesce((SELECT score + 10000 FROM users "
     "WHERE id = {9990}), 0)"},
    {"Cte",
     "WITH page AS MATERIALIZED (SELECT * FROM issues i WHERE i.project = {77} ORDER BY "
     "i.created_at DESC LIMIT 20) SELECT * FROM page JOIN users u ON u.id = author"},
    {"RecursiveCte",
     "WITH RECURSIVE tree AS (SELECT id, votes FROM issues WHERE id = {100} UNION ALL SELECT i.id, "
     "i.votes FROM issues i JOIN tree ON i.parent = tree.id) SELECT sum(votes) FROM tree",
     true},
    {"View",
     "SELECT * FROM issue_details i WHERE i.project = {77} ORDER BY i.created_at DESC LIMIT 20"},
    {"ViewWithLimit", "SELECT * FROM latest_issues"},
    {"GroupBy",
     "SELECT name, count(*) FROM issue_details WHERE project IN ({77}, {300}) GROUP BY name ORDER "
     "BY 2 DESC, 1 LIMIT 3"},
    {"AggregateWithLimit", "SELECT sum(votes) FROM issues WHERE project IN ({77}, {300}) LIMIT 1"},
    {"Distinct", "SELECT DISTINCT state FROM issues WHERE project = {77}"},
    {"Window",
     "SELECT id, rank() OVER (PARTITION BY state ORDER BY votes) FROM issues WHERE project = {77} "
     "LIMIT 5"},
    {"Union",
     "SELECT sum(length(padding)) FROM events WHERE id BETWEEN 1000 AND 1500 UNION ALL SELECT "
     "count(*) FROM issues WHERE created_at BETWEEN 5000 AND 9000"},
    {"LongRange", "SELECT sum(votes) FROM issues WHERE created_at BETWEEN 5000 AND 10000"},
    {"FilteredRanges",
     "SELECT state, count(*) FROM issues WHERE (created_at BETWEEN 1000 AND 1500 OR created_at "
     "BETWEEN 5000 AND 6000) AND votes > 5 GROUP BY 1"},
    {"FilteredLongRange",
     "SELECT sum(iif(state = 'open', votes, 0)) FROM issues WHERE created_at BETWEEN 5000 AND 9000 "
     "AND created_at % 500 > 50"},
    {"RangeJoin",
     "SELECT sum(score) FROM issues i JOIN users u ON u.id = assignee WHERE created_at BETWEEN "
     "5000 AND 6000 AND votes > 5"},
    {"JsonArgument",
     "SELECT u.* FROM json_each('[5, 900, 1800, 7000]') j JOIN users u ON u.email = 'user' || "
     "j.value"},
    {"JsonColumn",
     "SELECT u.* FROM projects p, json_each(p.watchers) j JOIN users u ON u.email = j.value WHERE "
     "p.id IN ({5}, {900})"},
    {"CountAndPage",
     "SELECT count(*) FROM issues WHERE author = {71} AND votes > 5; SELECT * FROM issues i WHERE "
     "i.project = {77} ORDER BY i.created_at DESC LIMIT 20"},
    {"SharedSubquery",
     "SELECT * FROM issues WHERE project = (SELECT project FROM issues WHERE id = {7000}); "
     "SELECT * FROM issues WHERE author = (SELECT author FROM issues WHERE id = {7000})"},
    {"InsertParentAndChild",
     "INSERT INTO comments VALUES ({70000}, {7000}, {5}, 1, ''); INSERT INTO users VALUES "
     "({70000}, 'user55x', 'name3', 0, NULL, '[]', '') RETURNING *"},
    {"InsertSelfReference",
     "INSERT INTO labels VALUES ({70000}, {5}, ''), ({70001}, {900}, ''), ({70002}, {1800}, '')"},
    {"InsertWithTrigger",
     "INSERT INTO issues VALUES ({70000}, {77}, {71}, {40}, NULL, 'open', 70000, 0, ''), ({70001}, "
     "{300}, {501}, {4000}, NULL, 'open', 70001, 0, '') RETURNING id"},
    {"InsertSelect", "INSERT INTO events(subject) SELECT author FROM issues WHERE project = {77}"},
    {"InsertWithSubquery",
     "INSERT INTO comments VALUES ({70000}, {7000}, (SELECT id FROM users WHERE email = "
     "'user900'), 1, '')"},
    {"InsertDefaultTime",
     "INSERT INTO comments VALUES ({70000}, {7000}, {5}, unixepoch(), CURRENT_TIMESTAMP)"},
    {"InsertNextNumber",
     "INSERT INTO comments SELECT {70000}, {7000}, {5}, coalesce(max(created_at), 0) + 1, '' FROM "
     "comments WHERE issue = {7000}"},
    {"InsertUnlessExists",
     "INSERT INTO comments SELECT {70000}, {7000}, {5}, 1, '' WHERE NOT EXISTS (SELECT 1 FROM "
     "issues WHERE author = {71} AND votes < 0)",
     true},
    {"InsertOrIgnore",
     "INSERT OR IGNORE INTO issue_labels VALUES ({5}, {900}), ({7000}, {1800}), ({15000}, {2700})"},
    {"Upsert",
     "INSERT INTO projects(id, owner, issue_count) VALUES ({5}, {1}, 1), ({900}, {1}, 1), ({1800}, "
     "{1}, 1), ({2700}, {1}, 1), ({3600}, {1}, 1) ON CONFLICT (id) DO UPDATE SET issue_count = "
     "issue_count + excluded.issue_count RETURNING *"},
    {"Replace",
     "REPLACE INTO comments VALUES ({5}, {7000}, {5}, 1, ''), ({30000}, {900}, {1800}, 1, '')"},
    {"UpdateWithCheck",
     "UPDATE users SET name = 'x', settings = json_set(settings, '$.plan', 7) WHERE id IN ({250}, "
     "{900}, {1800}, {2700}, {3600})"},
    {"UpdateWithTrigger", "UPDATE issues SET state = 'open' WHERE author = {71} RETURNING id"},
    {"UpdateAllColumns",
     "UPDATE issues SET project = {77}, author = {71}, assignee = {40}, created_at = 5, votes = 1 "
     "WHERE id = {7000}"},
    {"UpdateFrom",
     "UPDATE users SET score = score + i.votes FROM issues i WHERE i.project = {77} AND users.id = "
     "i.author"},
    {"UpdateWithCte",
     "WITH page AS (SELECT id FROM issues i WHERE i.project = {77} ORDER BY i.created_at DESC "
     "LIMIT 20) UPDATE issues SET votes = votes + 1 WHERE id IN page"},
    {"ClaimRow",
     "UPDATE issues SET votes = 0 WHERE id = (SELECT id FROM issues WHERE project = {77} AND votes "
     "> 50 LIMIT 1) RETURNING *"},
    {"UpdateThenRange",
     "UPDATE users SET deleted_at = 1 WHERE id = {900}; SELECT max(padding) FROM events WHERE id "
     "BETWEEN 1000 AND 1500"},
    {"DeleteList",
     "DELETE FROM comments WHERE id IN ({5}, {900}, {1800}, {2700}, {3600}, {4500}, {5400}, "
     "{6300})"},
    {"DeleteCascade", "DELETE FROM issues WHERE id = {7000}"},
    {"DeleteNestedCascade", "DELETE FROM projects WHERE id = {77}"},
    {"CreateTableFromQuery", "CREATE TEMP TABLE x AS SELECT * FROM issues WHERE project = {77}"},
    {"InsertIntoTemporaryTable",
     "CREATE TEMP TABLE x(a); INSERT INTO x(a) SELECT votes FROM issues WHERE project = {77}"},
    {"CreateIndex", "CREATE INDEX x ON labels(parent)"},
    {"CreateMissingIndex", "CREATE UNIQUE INDEX IF NOT EXISTS main.[it's] ON `labels`(id, parent)"},
    {"CreateExistingObjects",
     "SELECT * FROM events WHERE id = 9000; CREATE INDEX IF NOT EXISTS Events_By_Subject ON "
     "events(subject); CREATE TABLE IF NOT EXISTS labels AS SELECT * FROM events"},
    {"RebuildTable",
     "CREATE TABLE x(a, b, c); INSERT INTO x SELECT * FROM events; DROP TABLE IF EXISTS events"},
};

std::string ExpandSql(const std::string& sql, const KeyType& type) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(type.expression, "$1");
  return absl::StrReplaceAll(sql, {{"{", parts.first},
                                   {"}", parts.second},
                                   {"$KEY", type.column_type},
                                   {"$OPTIONS", type.table_options}});
}

std::string BuildFile(const KeyType& type) {
  ReferenceDatabase reference;
  const Step step{.kind = Step::Kind::kSequence, .sql = ExpandSql(kSchemaSql, type)};
  EXPECT_EQ(reference.ExecuteProgram({{step}}).at(0).error_message, "");
  return reference.SerializeFile();
}

// As an import does. Otherwise the first write would rebuild the expression index.
std::string AddFunctionRevision(std::string file) {
  file.at(kFunctionRevisionOffset) = kFunctionRevision;
  return file;
}

std::pair<std::vector<StepResult>, Cost> RunCold(TestDatabase& database, const Program& program,
                                                 bool runahead) {
  database.DropCache();
  TestSession session(
      database,
      {.read_statement_timeout = 1h, .write_statement_timeout = 1h, .runahead = runahead});
  database.get_count = 0;
  const TimePoint start_time = GetTime();
  std::vector<StepResult> results = session.RunProgram(program);
  const int64_t round_count = (GetTime() - start_time) / TestDatabase::kReadLatency;
  SleepFor(TestDatabase::kReadLatency);
  return {std::move(results), Cost{round_count, static_cast<int64_t>(database.get_count)}};
}

class RunaheadApplicationTest : public testing::TestWithParam<size_t> {};

TEST_P(RunaheadApplicationTest, StaysWithinRoundsAndRequests) {
  RunSimulation(1, [](Simulation&) {
    const KeyType& type = kKeyTypes[GetParam()];
    const std::string file = BuildFile(type);
    const std::string path = fmt::format("{}runahead-{}.db", testing::TempDir(), getpid());
    std::ofstream(path) << file;
    const auto reference = bench::ReferenceDatabase::LoadFile(path).value();
    TestDatabase database(AddFunctionRevision(file), kPageSize, MakePageGranularOptions(kPageSize));
    database.StoreWakePacks();
    for (const Shape& shape : kShapes) {
      SCOPED_TRACE(shape.name);
      const std::vector<std::string> statements =
          absl::StrSplit("BEGIN;" + ExpandSql(shape.sql, type) + ";ROLLBACK", ';');
      const Program program = MakeProgram(statements);
      const auto [expected_results, baseline] = RunCold(database, program, false);
      const auto [results, cost] = RunCold(database, program, true);
      for (const StepResult& result : results) EXPECT_EQ(result.error_message, "");
      EXPECT_OK(CompareResults(program, expected_results, results));
      const auto operation = reference.BuildOperation(
          {.requests = {statements}, .verification_statements = {"SELECT 1"}}, 0);
      ASSERT_OK(operation);
      // The reference counts the wake, which this test omits. That leaves one round for a branch on
      // a missing row. A write can need another for sibling pages, and an open-ended loop at least
      // doubles its window in each round.
      const bool writes = std::ranges::any_of(
          results, [](const StepResult& result) { return result.summary.rows_written > 0; });
      const int window_round_count =
          shape.is_open_ended ? std::bit_width<uint64_t>(baseline.get_count) - 1 : 0;
      EXPECT_LE(cost.round_count, operation->dependent_round_count + writes + window_round_count);
      // Only a loop that ends early can make runahead fetch a page that is not needed.
      const bool ends_early = shape.is_open_ended || std::string_view(shape.sql).contains("LIMIT");
      const double max_waste_ratio = shape.is_open_ended ? 3 : ends_early ? 2 : 1.1;
      EXPECT_LE(cost.get_count, baseline.get_count * max_waste_ratio + 2);
    }
    std::filesystem::remove(path);
  });
}

// A pass draws the same random keys as the real statement, if both insert the same rows.
SQL_TEST(RunaheadTest, PrefetchesAllRowsOfAnInsertWithRandomKeys) {
  const KeyType& type = kKeyTypes[1];
  TestDatabase database(AddFunctionRevision(BuildFile(type)), kPageSize,
                        MakePageGranularOptions(kPageSize));
  database.StoreWakePacks();
  const std::string sql =
      "INSERT INTO comments SELECT lower(hex(randomblob(16))), id, author, 1, '' FROM issues WHERE "
      "author = {71}";
  const Cost cost = RunCold(database, MakeProgram({ExpandSql(sql, type)}), true).second;
  EXPECT_GT(cost.get_count, 60);
  EXPECT_LE(cost.round_count, 10);
}

INSTANTIATE_TEST_SUITE_P(Keys, RunaheadApplicationTest,
                         testing::Range<size_t>(0, std::size(kKeyTypes)),
                         [](const auto& info) { return kKeyTypes[info.param].name; });

}  // namespace
}  // namespace wakedb
