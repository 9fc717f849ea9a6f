#include "bench/scenarios/warm_sql_cases.h"

#include <fmt/format.h>

namespace wakedb::bench {
namespace {

std::vector<WarmSqlCase> ListSmallReads() {
  return {
      {"constant", {"SELECT ?1 + 1"}, 1000},
      {"primary_key_lookup", {"SELECT name FROM users WHERE id = ?1"}, 1000},
      {"index_lookup",
       {"SELECT name FROM users WHERE email = 'user' || ?1 || '@example.com'"},
       1000},
      {"index_list", {"SELECT id, token FROM events WHERE user_id = ?1 ORDER BY id DESC"}, 500},
      {"small_sort", {"SELECT id FROM events WHERE user_id = ?1 ORDER BY token"}, 500},
      {"small_distinct", {"SELECT count(DISTINCT kind) FROM events WHERE user_id = ?1"}, 500},
      {"small_join",
       {"SELECT name, sum(amount) FROM users u JOIN events ON user_id = u.id WHERE u.id = ?1"},
       500},
      {"in_list", {"SELECT name FROM users WHERE id IN (?1, ?1 / 2, ?1 / 3, ?1 / 5)"}, 500},
      {"range_sum",
       {"SELECT sum(amount) FROM events WHERE id BETWEEN 9 * ?1 AND 9 * ?1 + 999"},
       100},
      {"json_lookup", {"SELECT profile ->> '$.city' FROM users WHERE id = ?1"}, 1000},
      {"large_value_read", {"SELECT content FROM files WHERE id = 1 + ?1 % 50"}, 50},
      {"fts5_search",
       {"SELECT rowid FROM search(printf('w%d', ?1 % 997)) ORDER BY rank, rowid LIMIT 10"},
       200},
      {"rtree_search", {"SELECT count(*) FROM boxes WHERE x1 >= ?1 AND x0 <= ?1 + 100"}, 500},
  };
}

std::vector<WarmSqlCase> ListLargeReads() {
  return {
      {"count_all", {"SELECT count(*) FROM events"}},
      {"scan_sum", {"SELECT sum(amount), max(token) FROM events"}},
      {"scan_like", {"SELECT count(*) FROM events WHERE note LIKE '%w12 %'"}},
      {"scan_strings", {"SELECT max(upper(replace(token, 'a', kind))) FROM events"}},
      {"scan_dates", {"SELECT max(datetime(1700000000 + amount, 'unixepoch')) FROM events"}},
      {"scan_floats", {"SELECT CAST(sum(amount * 1.5 / (kind + 1)) AS INTEGER) FROM events"}},
      {"scan_json", {"SELECT sum(value) FROM users, json_each(profile, '$.tags')"}},
      {"index_scan",
       {"SELECT sum(amount) FROM events INDEXED BY events_by_user WHERE user_id < 5000"}},
      {"large_result", {"SELECT * FROM events LIMIT 20000"}},
      {"group_concat", {"SELECT length(group_concat(token)) FROM events"}},
      {"group_by", {"SELECT kind, count(*), sum(amount) FROM events GROUP BY kind"}},
      {"top_rows", {"SELECT id FROM events ORDER BY token LIMIT 100"}},
      {"large_sort", {"SELECT max(n) FROM (SELECT count(note) AS n FROM events GROUP BY token)"}},
      {"large_join", {"SELECT sum(length(name)) FROM events CROSS JOIN users u ON u.id = user_id"}},
      {"automatic_index", {"SELECT count(*) FROM users u CROSS JOIN events ON amount = u.id"}},
      {"correlated_subquery",
       {"SELECT sum((SELECT count(*) FROM events WHERE user_id = u.id)) FROM users u"}},
      {"window",
       {"SELECT max(s) FROM (SELECT sum(amount) OVER (PARTITION BY kind ORDER BY id ROWS 9 "
        "PRECEDING) AS s FROM events WHERE id <= 50000)"}},
      {"recursive_query",
       {"WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 200000) SELECT "
        "sum(n) FROM s"}},
      {"count_distinct", {"SELECT count(DISTINCT token) FROM events"}},
      {"in_subquery",
       {"SELECT count(*) FROM events WHERE kind < 5 AND token IN (SELECT token FROM events WHERE "
        "kind > 2)"}},
      {"deep_offset", {"SELECT id FROM events ORDER BY token LIMIT 10 OFFSET 150000"}},
      {"union", {"SELECT count(*) FROM (SELECT token FROM events UNION SELECT email FROM users)"}},
      {"quick_check", {"PRAGMA quick_check"}},
  };
}

std::vector<WarmSqlCase> ListWrites() {
  const std::string check_users = "SELECT sum(id * balance) FROM users";
  const std::string check_events = "SELECT count(*), sum(id * amount) FROM events";
  const std::vector<std::string> clear_copies = {
      "SELECT count(*), sum(user_id), max(token) FROM copies", "DELETE FROM copies"};
  const std::string insert_row = "INSERT INTO copies(user_id, token) VALUES (?1, hex(?1))";
  const std::string insert_rows = "INSERT INTO copies SELECT id, user_id, token FROM events LIMIT ";
  const std::string update_events = "UPDATE events SET amount = amount + 1 WHERE id <= 100000";
  return {
      {"point_update",
       {"UPDATE users SET balance = balance + 1 WHERE id = ?1"},
       500,
       {check_users}},
      {"point_insert", {insert_row}, 500, clear_copies},
      {"insert_transaction", {"BEGIN", insert_row, "COMMIT"}, 900, clear_copies},
      {"upsert",
       {"INSERT INTO users(id) VALUES (?1) ON CONFLICT(id) DO UPDATE SET balance = balance + 1 "
        "RETURNING balance"},
       500,
       {check_users}},
      {"trigger",
       {"BEGIN", "INSERT INTO payments VALUES (?1)", "COMMIT"},
       900,
       {check_users, "DELETE FROM payments"}},
      {"fts5_insert",
       {"BEGIN", "INSERT INTO search SELECT note FROM events WHERE id = ?1", "COMMIT"},
       500,
       {"SELECT count(*) FROM search('w1*')",
        fmt::format("DELETE FROM search WHERE rowid > {}", kWarmSqlUserCount)}},
      {"large_value_insert",
       {"INSERT INTO files(content) SELECT content FROM files WHERE id = 1 + ?1 % 50"},
       50,
       {"SELECT sum(length(content)) FROM files", "DELETE FROM files WHERE id > 50"}},
      {"small_ddl",
       {"CREATE TABLE drafts(a, b)", "CREATE INDEX drafts_by_a ON drafts(a)",
        "ALTER TABLE drafts ADD c", "ALTER TABLE drafts RENAME b TO d"},
       1,
       {"SELECT name FROM pragma_table_info('drafts')", "DROP TABLE drafts"}},
      {"bulk_update", {update_events}, 1, {check_events}},
      {"scattered_update",
       {"UPDATE events SET amount = amount + 1 WHERE user_id < 500"},
       1,
       {check_events}},
      {"bulk_indexed_insert", {insert_rows + "100000"}, 1, clear_copies},
      {"insert_and_delete",
       {"BEGIN", insert_rows + "30000", "DELETE FROM copies WHERE id % 3 > 0", "COMMIT"},
       1,
       clear_copies},
      {"copy_table",
       {"CREATE TABLE archive AS SELECT * FROM events"},
       1,
       {"SELECT sum(id * amount) FROM archive", "DROP TABLE archive"}},
      {"create_index",
       {"CREATE INDEX events_by_token ON events(token)"},
       1,
       {"SELECT sum(id) FROM events WHERE token < '4'", "DROP INDEX events_by_token"}},
      {"rollback", {"BEGIN", update_events, "ROLLBACK"}, 1, {check_events}},
      {"statement_journal",
       {"BEGIN", update_events, "SAVEPOINT s", update_events, "ROLLBACK TO s", "COMMIT"},
       1,
       {check_events}},
      {"temporary_table",
       {"CREATE TEMP TABLE tokens(token TEXT PRIMARY KEY)",
        "INSERT INTO tokens SELECT token FROM events LIMIT 100000",
        "SELECT count(*), max(token) FROM tokens", "DROP TABLE tokens"}},
      {"analyze",
       {"ANALYZE"},
       1,
       {"SELECT stat FROM sqlite_stat1 WHERE tbl = 'events'", "DROP TABLE sqlite_stat1"}},
      {"vacuum", {"VACUUM"}, 1, {check_events, "PRAGMA freelist_count"}},
  };
}

}  // namespace

std::string BuildWarmSqlSetupScript() {
  // `h` is a quadratic hash of the row number, so that tokens are in random order.
  return fmt::format(R"sql(
    CREATE TABLE users(id INTEGER PRIMARY KEY, email TEXT UNIQUE, name TEXT, profile TEXT,
      balance INTEGER);
    CREATE TABLE events(id INTEGER PRIMARY KEY, user_id INTEGER REFERENCES users, kind INTEGER,
      amount INTEGER, token TEXT, note TEXT);
    CREATE INDEX events_by_user ON events(user_id);
    CREATE TABLE copies(id INTEGER PRIMARY KEY, user_id INTEGER REFERENCES users, token TEXT);
    CREATE INDEX copies_by_token ON copies(token);
    CREATE TABLE files(id INTEGER PRIMARY KEY, content TEXT);
    CREATE TABLE payments(user_id INTEGER REFERENCES users);
    CREATE TRIGGER add_payment AFTER INSERT ON payments BEGIN
      UPDATE users SET balance = balance + 1 WHERE id = new.user_id;
    END;
    CREATE VIRTUAL TABLE search USING fts5(note);
    CREATE VIRTUAL TABLE boxes USING rtree(id, x0, x1);

    WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT {0})
    INSERT INTO users SELECT n, 'user' || n || '@example.com', 'Name ' || hex(n),
      json_object('city', 'City ' || (n % 300), 'tags', json_array(n % 7, n % 11, n % 13)), 0
    FROM s;
    WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 200000)
    INSERT INTO events SELECT n, 1 + n * 7919 % {0}, h % 19, h % 100003,
      printf('%08x-%016x-%010x', h, h * 2654435761, n),
      printf('w%d w%d w%d w%d w%d w%d', h % 997, h % 991, h % 983, h % 977, h % 971, h % 967)
    FROM (SELECT n, n * n % 2147483647 * 1103515245 % 2147483647 AS h FROM s);
    INSERT INTO files SELECT 1 + id % 50, group_concat(token) FROM events WHERE id <= 100000
    GROUP BY 1;
    INSERT INTO search SELECT note FROM events LIMIT {0};
    INSERT INTO boxes SELECT id, user_id, user_id + kind FROM events LIMIT {0};)sql",
                     kWarmSqlUserCount);
}

std::vector<WarmSqlCase> ListWarmSqlCases() {
  std::vector<WarmSqlCase> cases;
  for (const auto& group : {ListSmallReads(), ListLargeReads(), ListWrites()}) {
    cases.insert(cases.end(), group.begin(), group.end());
  }
  return cases;
}

}  // namespace wakedb::bench
