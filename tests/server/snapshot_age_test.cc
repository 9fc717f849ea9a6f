// Staleness bounds in a transaction whose snapshot lacks a commit from 300 ms ago.

#include "runtime/runtime.h"
#include "tests/server/node_fixture.h"

namespace wakedb {
namespace {

constexpr char kRead[] = "SELECT count(*) FROM t";
// Makes the COMMIT fail.
constexpr char kViolation[] = "INSERT INTO staged VALUES (1, 2)";

struct Bound {
  std::string text;
  bool is_exceeded = false;
};

struct Prefix {
  std::vector<std::string> statements;
  bool keeps_snapshot = true;
};

struct Statement {
  std::string sql;
  bool reads_snapshot = false;
};

std::string MakeHint(int bound_ms) { return fmt::format("/*+ max_staleness_ms={} */", bound_ms); }

class SnapshotAgeTest : public NodeFixture {
 protected:
  // Returns the baton of a transaction whose first write can move it to the newest state.
  Json OpenOutdatedTransaction() {
    extra_headers.clear();
    const HttpResponse opened =
        SendPipeline({MakeExecute("CREATE TEMP TABLE staged(id INTEGER PRIMARY KEY, "
                                  "parent REFERENCES staged DEFERRABLE INITIALLY DEFERRED)"),
                      MakeExecute("CREATE TEMP TABLE scratch AS SELECT 0 AS n"),
                      MakeExecute("CREATE TEMP TRIGGER copy AFTER UPDATE ON scratch "
                                  "BEGIN INSERT INTO scratch SELECT n FROM t; END"),
                      MakeExecute("BEGIN"), MakeExecute("SELECT n FROM t WHERE n = 1")});
    EXPECT_EQ(GetBodyField(ExecuteSql("INSERT INTO t VALUES (NULL)"), "/results/0/type"), "ok");
    SleepFor(300ms);
    return GetBodyField(opened, "/baton");
  }

  // Unless the pipeline is refused, its last request must succeed.
  void CheckPipeline(std::vector<Json> requests, const std::string& header, bool expects_refusal) {
    SCOPED_TRACE(
        fmt::format("node {}, header '{}': {}", node_index, header, Json(requests).dump()));
    const Json baton = OpenOutdatedTransaction();
    if (!header.empty()) extra_headers = {{"Wakedb-Max-Staleness-Ms", header}};
    const std::string pointer = fmt::format("/results/{}/type", requests.size() - 1);
    requests.push_back(MakeClose());
    const HttpResponse response = SendPipeline(requests, baton);
    if (expects_refusal) {
      EXPECT_TRUE(IsHttpError(response, 400, "older than max_staleness_ms=100"));
    } else {
      EXPECT_EQ(GetBodyField(response, pointer), "ok") << response.body;
    }
  }

  void CheckEveryBound(const Prefix& prefix, const Statement& statement) {
    const Bound headers[] = {{""}, {"0"}, {"100", true}, {"900000"}};
    const Bound comments[] = {{""}, {MakeHint(0)}, {MakeHint(100), true}, {MakeHint(900000)}};
    for (const Bound& header : headers) {
      for (const Bound& comment : comments) {
        std::vector<Json> requests;
        std::ranges::transform(prefix.statements, std::back_inserter(requests),
                               [](const std::string& sql) { return MakeExecute(sql); });
        requests.push_back(MakeExecute(comment.text + statement.sql));
        const bool expects_refusal = prefix.keeps_snapshot && statement.reads_snapshot &&
                                     (header.is_exceeded || comment.is_exceeded);
        // One node is the primary, and the other forwards.
        for (node_index = 0; node_index < nodes.size(); ++node_index)
          CheckPipeline(requests, header.text, expects_refusal);
      }
    }
  }
};

TEST_F(SnapshotAgeTest, ABoundAppliesWhileTheTransactionKeepsItsSnapshot) {
  const Prefix prefixes[] = {{},
                             {{kViolation, "COMMIT"}},
                             {{kViolation, MakeHint(0) + "COMMIT"}},
                             {{"INSERT INTO missing VALUES (1)"}},
                             {{"DELETE FROM staged"}},
                             {{"COMMIT"}, false},
                             {{"INSERT INTO t VALUES (NULL)"}, false},
                             {{"ROLLBACK", "BEGIN", kRead}, false}};
  RunWithNodes([&] {
    for (const Prefix& prefix : prefixes) CheckEveryBound(prefix, {kRead, true});
  });
}

TEST_F(SnapshotAgeTest, ABoundAppliesToEachWriteThatReadsTheSnapshot) {
  const Statement statements[] = {{"CREATE TEMP TABLE copied AS SELECT * FROM t", true},
                                  {"INSERT INTO scratch SELECT count(*) FROM t", true},
                                  {"DELETE FROM scratch RETURNING (SELECT count(*) FROM t)", true},
                                  {"UPDATE scratch SET n = 1", true},
                                  {"CREATE TEMP TABLE empty(n UNIQUE)"},
                                  {"INSERT INTO scratch SELECT id FROM staged"},
                                  {"DROP TABLE scratch"},
                                  {"CREATE TABLE IF NOT EXISTS t(n)"},
                                  {"INSERT INTO t SELECT count(*) + 1 FROM t, scratch"}};
  RunWithNodes([&] {
    for (const Statement& statement : statements) CheckEveryBound({}, statement);
  });
}

TEST_F(SnapshotAgeTest, ABoundAppliesToAVirtualTableOnlyIfItReadsTheSnapshot) {
  const std::vector<Json> setup = {
      MakeExecute("CREATE TEMP VIEW content AS SELECT rowid AS id, n FROM t"),
      MakeExecute(
          "CREATE VIRTUAL TABLE temp.external USING fts5(n, content=content, content_rowid=id)"),
      MakeExecute("CREATE VIRTUAL TABLE temp.search USING fts5(n)"),
      MakeExecute("CREATE VIRTUAL TABLE temp.pages USING dbstat(main)"),
      MakeExecute("INSERT INTO search VALUES ('a')")};
  const Statement statements[] = {
      {"INSERT INTO scratch SELECT value FROM JSON_EACH('[1]')"},
      {"CREATE TEMP TABLE copied AS SELECT atom FROM jsonb_tree('[1]')"},
      {"UPDATE search SET n = 'b'"},
      {"DELETE FROM search WHERE rowid IN (SELECT value FROM json_each('[1]'))"},
      {"INSERT INTO search(search) VALUES ('rebuild')"},
      {"DROP TABLE search"},
      {"ALTER TABLE scratch ADD checked CHECK (checked > 0)"},
      {"CREATE TEMP TABLE copied AS SELECT * FROM pragma_quick_check('t')", true},
      {"CREATE VIRTUAL TABLE temp.boxes USING rtree(id, low, high)"},
      {"CREATE VIRTUAL TABLE temp.notes USING fts4(n)"},
      {"INSERT INTO scratch SELECT n FROM json_each('[1]'), t", true},
      {"UPDATE scratch SET n = (SELECT value FROM json_each('[1]'))", true},
      {"INSERT INTO scratch SELECT user_version FROM json_each('[1]'), pragma_user_version", true},
      {"INSERT INTO scratch SELECT ncell FROM pages", true},
      {"INSERT INTO scratch SELECT n FROM external", true},
      {"INSERT INTO external(external) VALUES ('rebuild')", true},
      {"SELECT count(*), iif(count(*) < 0, optimize(n), 0) FROM t", true}};
  RunWithNodes([&] {
    for (const Statement& statement : statements) {
      std::vector<Json> requests = setup;
      requests.push_back(MakeExecute(MakeHint(100) + statement.sql));
      CheckPipeline(requests, "", statement.reads_snapshot);
    }
  });
}

TEST_F(SnapshotAgeTest, AnAuthenticationTokenChangesNoBound) {
  RunWithNodes([&] {
    for (const Bound& header : {Bound{"100", true}, Bound{"900000"}}) {
      for (const Duration clock_lead : {0s, 3s}) {
        for (node_index = 0; node_index < nodes.size(); ++node_index) {
          const int64_t issue_time = (GetWallTime() + clock_lead).time_since_epoch() / 1s;
          token = SignClaims({{"id", "shop"}, {"iat", issue_time}});
          CheckPipeline({MakeExecute(kViolation), MakeExecute("COMMIT"), MakeExecute(kRead)},
                        header.text, header.is_exceeded);
        }
      }
    }
  });
}

TEST_F(SnapshotAgeTest, ACommentAppliesOnlyToItsStatement) {
  const std::string bounded = MakeHint(100) + kRead;
  const std::pair<std::vector<std::string>, bool> cases[] = {
      {{MakeHint(0) + bounded}, true},
      {{MakeHint(100) + MakeHint(0) + kRead}, true},
      {{kRead, bounded, MakeHint(0) + kRead, "ROLLBACK"}, true},
      {{kRead, MakeHint(100) + "INSERT INTO scratch SELECT n FROM t"}, true},
      {{kRead, MakeHint(100) + "DELETE FROM scratch"}, false},
      {{kRead, "ROLLBACK", bounded}, false},
      {{MakeHint(900000) + kRead, "COMMIT", bounded}, false}};
  RunWithNodes([&] {
    for (const auto& [statements, expects_refusal] : cases) {
      std::vector<Json> requests;
      std::string script;
      for (const std::string& sql : statements) {
        requests.push_back(MakeExecute(sql));
        script += sql + ";";
      }
      for (node_index = 0; node_index < nodes.size(); ++node_index) {
        CheckPipeline(requests, "", expects_refusal);
        CheckPipeline({Json{{"type", "sequence"}, {"sql", script}}}, "", expects_refusal);
      }
    }
  });
}

}  // namespace
}  // namespace wakedb
