#include "tests/support/sql_generator.h"

#include "tests/support/result_collector.h"

namespace wakedb {

Program SqlGenerator::MakeSchemaProgram() {
  return {{{.kind = Step::Kind::kSequence, .sql = R"(
    BEGIN;
    CREATE TABLE users(id INTEGER PRIMARY KEY, name TEXT NOT NULL, score REAL CHECK (score < 280));
    CREATE TABLE files(id INTEGER PRIMARY KEY AUTOINCREMENT,
                       user_id INTEGER REFERENCES users ON DELETE CASCADE, content BLOB);
    CREATE INDEX files_by_user ON files(user_id);
    CREATE TABLE tags(name TEXT, user_id INTEGER, note, PRIMARY KEY (name, user_id)) WITHOUT ROWID;
    CREATE TABLE audit(user_id INTEGER UNIQUE, update_count INTEGER);
    CREATE TRIGGER audit_users AFTER UPDATE ON users BEGIN
      INSERT INTO audit VALUES (new.id, 1)
        ON CONFLICT (user_id) DO UPDATE SET update_count = update_count + 1;
    END;
    CREATE VIRTUAL TABLE documents USING fts5(body);
    COMMIT)"}}};
}

Program SqlGenerator::GenerateTransaction() {
  const uint64_t choice = GenerateBelow(100);
  if (choice < 2) return {{ExpandTemplate({"VACUUM", "PRAGMA incremental_vacuum"})}};
  if (choice < 70) return {{GenerateStatement()}};
  Program program{{ExpandTemplate({"BEGIN", "BEGIN IMMEDIATE"})}};
  for (uint64_t count = 1 + GenerateBelow(12); count > 0; --count) {
    program.steps.push_back(GenerateBelow(3) != 0
                                ? GenerateStatement()
                                : ExpandTemplate({"SAVEPOINT a", "SAVEPOINT a", "ROLLBACK TO a",
                                                  "ROLLBACK TO a", "RELEASE a"}));
  }
  program.steps.push_back(ExpandTemplate({"COMMIT", "COMMIT", "END", "ROLLBACK"}));
  return program;
}

Step SqlGenerator::GenerateQuery() {
  return ExpandTemplate({
      "SELECT * FROM users WHERE id = #k",
      "SELECT * FROM users WHERE name >= #t ORDER BY name, id LIMIT 20",
      "SELECT * FROM files WHERE user_id >= #k ORDER BY user_id, id LIMIT 5",
      "SELECT count(*), sum(length(content)) FROM files",
      "SELECT * FROM tags WHERE name BETWEEN #w AND #w ORDER BY name, user_id LIMIT 30",
      "SELECT f.id, name FROM users u JOIN files f ON user_id = u.id WHERE u.id < #k ORDER BY 1",
      "SELECT name, sum(update_count) FROM tags LEFT JOIN audit USING (user_id) GROUP BY 1",
      "SELECT rowid, rank FROM documents WHERE documents MATCH #w ORDER BY rank, rowid LIMIT 10",
      "SELECT * FROM extra_#n ORDER BY id",
      "SELECT * FROM view_#n",
      "SELECT type, name, sql FROM sqlite_schema ORDER BY name",
      "PRAGMA table_info(extra_#n)",
      "PRAGMA user_version",
  });
}

Step SqlGenerator::GenerateStatement() {
  const uint64_t choice = GenerateBelow(100);
  if (choice < 30) return GenerateQuery();
  if (choice < 68) {
    return ExpandTemplate({
        "INSERT INTO users VALUES (#k, #t, #k)",
        "INSERT OR FAIL INTO users VALUES (#k, #t, #k), (#k, #t, #k), (#k, #t, #k)",
        "INSERT OR IGNORE INTO users VALUES (#k, #t, 0.5), (#k, #t, NULL) RETURNING id",
        "INSERT INTO files(user_id, content) VALUES (#k, #b), (#k, #b)",
        "INSERT INTO files SELECT NULL, id, #b FROM users WHERE id > #k ORDER BY id LIMIT 4",
        "REPLACE INTO tags VALUES (#w, #k, #t), (#w, #k, #b)",
        "REPLACE INTO documents(rowid, body) VALUES (#k, #t)",
        "WITH input(value) AS (VALUES (#t), (#b)) INSERT INTO extra_#n(value) SELECT * FROM input",
    });
  }
  if (choice < 86) {
    return ExpandTemplate({
        "UPDATE users SET score = score + #n WHERE id > #k",
        "UPDATE users SET name = #t WHERE id = #k RETURNING *",
        "UPDATE files SET content = #b WHERE user_id = #k",
        "UPDATE documents SET body = #t WHERE rowid = #k",
        "DELETE FROM users WHERE id = #k",
        "DELETE FROM files WHERE id % 16 = #n",
        "DELETE FROM tags WHERE name = #w",
        "DELETE FROM documents WHERE rowid = #k",
    });
  }
  if (choice < 98) {
    return ExpandTemplate({
        "CREATE TABLE IF NOT EXISTS extra_#n(id INTEGER PRIMARY KEY, value)",
        "CREATE TABLE extra_#n(id INTEGER PRIMARY KEY, column_0 DEFAULT 'x', value UNIQUE)",
        "DROP TABLE extra_#n",
        "ALTER TABLE extra_#n ADD COLUMN column_#n TEXT DEFAULT '#n'",
        "ALTER TABLE extra_#n DROP COLUMN column_#n",
        "ALTER TABLE extra_#n RENAME TO extra_#n",
        "CREATE INDEX users_by_name ON users(name)",
        "DROP INDEX IF EXISTS users_by_name",
        "CREATE VIEW view_#n AS SELECT #n AS constant_#n",
        "DROP VIEW IF EXISTS view_#n",
        "INSERT INTO documents(documents) VALUES ('optimize')",
        "PRAGMA user_version = #n",
    });
  }
  return ExpandTemplate({"SELECT missing_column FROM users", "INSERT INTO users VALUES (",
                         "SELECT abs(-9223372036854775807 - 1)",
                         "INSERT INTO users VALUES ('text', #t, 0)"});
}

// #n becomes a digit. #k (key), #w (word), #t (text) and #b (blob) become bound arguments.
Step SqlGenerator::ExpandTemplate(std::initializer_list<std::string_view> templates) {
  Step step{.sql = std::string(templates.begin()[GenerateBelow(templates.size())])};
  std::vector<Value>& arguments = step.positional_arguments;
  for (size_t index = step.sql.find('#'); index != std::string::npos; index = step.sql.find('#')) {
    const char placeholder = step.sql[index + 1];
    step.sql.replace(index, 2, placeholder == 'n' ? std::to_string(GenerateBelow(3)) : "?");
    if (placeholder == 'k') arguments.emplace_back(static_cast<int64_t>(GenerateBelow(300)));
    if (placeholder == 'w') arguments.emplace_back(GenerateWord());
    if (placeholder == 't') arguments.emplace_back(GenerateText());
    if (placeholder == 'b') arguments.emplace_back(GenerateBlob());
  }
  return step;
}

std::string SqlGenerator::GenerateWord() { return fmt::format("wörd{}", GenerateBelow(60)); }

std::string SqlGenerator::GenerateText() {
  std::string text = GenerateWord();
  for (uint64_t count = GenerateBelow(30); count > 0; --count) text += " " + GenerateWord();
  return text;
}

Blob SqlGenerator::GenerateBlob() {
  const bool needs_overflow_pages = GenerateBelow(4) == 0;
  Blob blob{std::string(GenerateBelow(needs_overflow_pages ? 30'000 : 100), '\0')};
  for (char& byte : blob.bytes) byte = static_cast<char>(random_());
  return blob;
}

}  // namespace wakedb
