#include "tests/simulation/simulator/transaction_statements.h"

#include "tests/simulation/simulator/random_choice.h"

namespace wakedb {
namespace {

constexpr int kAccountCount = 12;
constexpr int kArchivedRowCount = 40;

TransactionStatement DrawRead(uint64_t key) {
  return {DrawValue({
      fmt::format("SELECT balance FROM accounts WHERE id = {}", key),
      fmt::format("SELECT balance FROM accounts WHERE id = {}", key),
      fmt::format("SELECT count(*), sum(balance) FROM accounts WHERE id BETWEEN {0} AND {0} + 1",
                  key),
      fmt::format("SELECT id, tag FROM orders WHERE account_id = {} ORDER BY id", key),
      fmt::format("SELECT order_count FROM totals WHERE account_id = {}", key),
      fmt::format("SELECT count(*) FROM notes WHERE notes MATCH 'word{}'", key),
      // Its page is rarely cached after a sleep or a takeover.
      fmt::format("SELECT length(body) > 0 FROM archive WHERE id = {}",
                  GenerateRandom() % kArchivedRowCount),
  })};
}

TransactionStatement DrawAllocation(WriteId id, uint64_t key) {
  return DrawValue<TransactionStatement>({
      {fmt::format("INSERT INTO orders VALUES (NULL, {}, random(), unixepoch('subsec')) "
                   "RETURNING tag, created",
                   key),
       fmt::format("INSERT INTO orders VALUES (?, {}, ?, ?) RETURNING tag, created", key), 2},
      {fmt::format("INSERT INTO events VALUES (NULL, {}) RETURNING id", id),
       fmt::format("INSERT INTO events VALUES (?, {}) RETURNING id", id)},
      {fmt::format("INSERT INTO notes VALUES ('word{} of {}')", key, id),
       fmt::format("INSERT INTO notes(rowid, body) VALUES (?, 'word{} of {}')", key, id)},
  });
}

// No result shows the times of these rows, and plain SQLite chooses its own rowids.
TransactionStatement DrawMessage() {
  return {fmt::format("INSERT INTO messages VALUES ({}, unixepoch('subsec'))",
                      DrawOneIn(8) ? "(SELECT max(message_id) + 1 FROM deliveries)" : "NULL")};
}

TransactionStatement DrawWrite(WriteId id, uint64_t key) {
  if (DrawOneIn(5)) return DrawMessage();
  if (DrawOneIn(3)) return DrawAllocation(id, key);
  if (DrawOneIn(8)) {
    return {DrawValue({
        fmt::format("INSERT OR IGNORE INTO events VALUES ({}, 0)", id * kExplicitRowidFactor),
        fmt::format("INSERT OR IGNORE INTO events VALUES ({}, 0)", id * kExplicitRowidFactor),
        std::string("DELETE FROM events WHERE id = (SELECT max(id) FROM events)"),
        fmt::format("DELETE FROM accounts WHERE id = {}", key),
        // A concurrent transaction takes the write lock for it.
        fmt::format("PRAGMA user_version = {}", id),
    })};
  }
  return {DrawValue({
      fmt::format("UPDATE accounts SET balance = {} WHERE id = {}", id, key),
      // Restores an earlier value, so that a later state can equal an earlier one in some rows.
      fmt::format("UPDATE accounts SET balance = 0 WHERE id = {}", key),
      fmt::format("UPDATE accounts SET balance = balance - 50 WHERE id = {}", key),
      fmt::format("INSERT INTO accounts VALUES ({}, {}) ON CONFLICT DO UPDATE "
                  "SET balance = balance + 7",
                  key, id),
      fmt::format("UPDATE accounts SET balance = balance + 1 WHERE id = {} RETURNING balance", key),
      fmt::format("DELETE FROM orders WHERE account_id = {}", key),
  })};
}

}  // namespace

Step TransactionStatement::MakeReferenceStep(const StepResult* result) const {
  if (reference_sql.empty()) return {.sql = sql};
  Step step{.sql = reference_sql, .positional_arguments = Row(1 + returned_value_count)};
  if (result == nullptr || !result->summary.last_insert_rowid) return step;
  step.positional_arguments[0] = *result->summary.last_insert_rowid;
  for (size_t index = 0; index < returned_value_count; ++index)
    step.positional_arguments[1 + index] = result->rows.at(0).at(index);
  return step;
}

std::vector<std::string> ListTransactionSchemaStatements() {
  return {
      "BEGIN IMMEDIATE",
      "CREATE TABLE IF NOT EXISTS journal(position PRIMARY KEY, id) WITHOUT ROWID",
      "CREATE TABLE IF NOT EXISTS accounts(id INTEGER PRIMARY KEY, balance CHECK (balance >= 0))",
      ("CREATE TABLE IF NOT EXISTS orders(id INTEGER PRIMARY KEY AUTOINCREMENT, "
       "account_id INTEGER REFERENCES accounts ON DELETE CASCADE, tag, created)"),
      "CREATE TABLE IF NOT EXISTS totals(account_id PRIMARY KEY, order_count) WITHOUT ROWID",
      ("CREATE TRIGGER IF NOT EXISTS count_order AFTER INSERT ON orders BEGIN "
       "INSERT INTO totals VALUES (new.account_id, 1) "
       "ON CONFLICT DO UPDATE SET order_count = order_count + 1; END"),
      "CREATE TABLE IF NOT EXISTS events(id INTEGER PRIMARY KEY, value)",
      "CREATE VIRTUAL TABLE IF NOT EXISTS notes USING fts5(body)",
      "CREATE TABLE IF NOT EXISTS archive(id INTEGER PRIMARY KEY, body)",
      fmt::format("WITH RECURSIVE n(i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n LIMIT {}) "
                  "INSERT OR IGNORE INTO archive SELECT i, randomblob(page_size / 2) "
                  "FROM n, pragma_page_size",
                  kArchivedRowCount),
      "CREATE TABLE IF NOT EXISTS messages(id INTEGER PRIMARY KEY AUTOINCREMENT, created)",
      // Whether it fires depends on a value that the transaction need not have read.
      ("CREATE TRIGGER IF NOT EXISTS send_message AFTER UPDATE ON accounts WHEN old.balance % 2 "
       "BEGIN INSERT INTO messages VALUES (NULL, unixepoch('subsec')); END"),
      ("CREATE TABLE IF NOT EXISTS deliveries(sequence PRIMARY KEY, message_id, created, "
       "journal_position) WITHOUT ROWID"),
      // It deletes the row, so only AUTOINCREMENT keeps the id from being used again.
      ("CREATE TRIGGER IF NOT EXISTS deliver_message AFTER INSERT ON messages BEGIN "
       "INSERT INTO deliveries VALUES ((SELECT ifnull(max(sequence), 0) + 1 FROM deliveries), "
       "new.id, new.created, (SELECT ifnull(max(position), 0) + 1 FROM journal)); "
       "DELETE FROM messages; END"),
      "COMMIT"};
}

TransactionStatement DrawTransactionStatement(WriteId transaction_id, bool may_write) {
  const uint64_t key = GenerateRandom() % kAccountCount;
  if (!may_write || DrawOneIn(3)) return DrawRead(key);
  TransactionStatement statement = DrawWrite(transaction_id, key);
  statement.writes = true;
  return statement;
}

TransactionStatement MakeJournalStatement(WriteId transaction_id) {
  return {
      .sql = fmt::format("INSERT INTO journal SELECT ifnull(max(position), 0) + 1, {} FROM journal",
                         transaction_id),
      .writes = true};
}

}  // namespace wakedb
