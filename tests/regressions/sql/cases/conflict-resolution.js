// Upserts and REPLACE. A comment describes the bug of the cases after it.

export default [
  // sql-160: An upsert deletes the index entries of a row that it then does not replace.
  {
    name: "an upsert keeps the index entries of a row that it does not replace: IGNORE",
    steps: [
      "CREATE TABLE member(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, email UNIQUE, login UNIQUE ON CONFLICT IGNORE)",
      "INSERT INTO member VALUES (1, 'a', 'x'), (2, 'b', 'y')",
      {
        sql: "INSERT INTO member VALUES (1, 'c', 'y') ON CONFLICT(email) DO NOTHING",
        control: "INSERT INTO member VALUES (1, 'c', 'y')",
      },
      { sql: "SELECT id FROM member WHERE email = 'a'", rows: [[1]] },
    ],
  },
  {
    name: "an upsert keeps the index entries of a row that it does not replace: FAIL",
    steps: [
      "CREATE TABLE member(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, email UNIQUE, login UNIQUE ON CONFLICT FAIL)",
      "INSERT INTO member VALUES (1, 'a', 'x'), (2, 'b', 'y')",
      {
        sql: "INSERT INTO member VALUES (1, 'c', 'y') ON CONFLICT(email) DO NOTHING",
        control: "INSERT INTO member VALUES (1, 'c', 'y')",
        error: "SQLITE_CONSTRAINT: UNIQUE constraint failed: member.login",
      },
      { sql: "SELECT id FROM member WHERE email = 'a'", rows: [[1]] },
    ],
  },
  // sql-173: An upsert that replaces a row by its rowid now conflicts with that row's own UNIQUE
  // value.
  {
    name: "an upsert does not conflict with the row that it replaces: ABORT",
    steps: [
      "CREATE TABLE account(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, email UNIQUE, login UNIQUE ON CONFLICT ABORT)",
      "INSERT INTO account VALUES (1, 'old', 'ann')",
      {
        sql: "INSERT INTO account VALUES (1, 'new', 'ann') ON CONFLICT(email) DO NOTHING",
        control: "INSERT INTO account VALUES (1, 'new', 'bob') ON CONFLICT(email) DO NOTHING",
      },
      {
        sql: "SELECT email, (SELECT * FROM pragma_integrity_check) FROM account",
        rows: [["new", "ok"]],
      },
    ],
  },
  {
    name: "an upsert does not conflict with the row that it replaces: IGNORE",
    steps: [
      "CREATE TABLE account(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, email UNIQUE, login UNIQUE ON CONFLICT IGNORE)",
      "INSERT INTO account VALUES (1, 'old', 'ann')",
      {
        sql: "INSERT INTO account VALUES (1, 'new', 'ann') ON CONFLICT(email) DO NOTHING",
        control: "INSERT INTO account VALUES (1, 'new', 'bob') ON CONFLICT(email) DO NOTHING",
      },
      {
        sql: "SELECT email, (SELECT * FROM pragma_integrity_check) FROM account",
        rows: [["new", "ok"]],
      },
    ],
  },
  // sql-173: The trigger of a row that is replaced by its rowid writes a UNIQUE value that was
  // already checked.
  ...["", "ON CONFLICT(email) DO NOTHING"].map((clause) => ({
    name: `the trigger of a replaced rowid keeps a key unique: ${clause || "INSERT"}`,
    steps: [
      "PRAGMA recursive_triggers = ON",
      "CREATE TABLE account(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, email UNIQUE, login UNIQUE)",
      "CREATE TRIGGER reserve AFTER DELETE ON account WHEN old.id = 1 BEGIN INSERT INTO account VALUES (2, NULL, 'bob'); END",
      "INSERT INTO account VALUES (1, 'old', 'ann')",
      {
        sql: `INSERT INTO account VALUES (1, 'new', 'bob') ${clause}`,
        control: `INSERT OR REPLACE INTO account VALUES (1, 'new', 'bob') ${clause}`,
        error: "SQLITE_CONSTRAINT: UNIQUE constraint failed: account.login",
      },
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
    ],
  })),
  // sql-171: UPDATE OR REPLACE deletes the parent of the updated row, and then overwrites the
  // result of ON DELETE SET NULL.
  ...[
    {},
    { action: "SET DEFAULT" },
    { options: "WITHOUT ROWID" },
    { assignment: ", parent_id = NULL", isRefused: false },
  ].map(({ action = "SET NULL", options = "", assignment = "", isRefused = true }) => ({
    name: `UPDATE OR REPLACE keeps the result of a foreign key action: ${action} ${options}${assignment}`.trim(),
    steps: [
      `CREATE TABLE category(id INTEGER PRIMARY KEY, name TEXT UNIQUE, parent_id INT REFERENCES category ON DELETE ${action}) ${options}`,
      "CREATE INDEX category_parent ON category(parent_id)",
      "INSERT INTO category VALUES (1, 'books', NULL), (2, 'novels', 1)",
      "BEGIN",
      {
        sql: "SELECT 1",
        control: "DELETE FROM category WHERE id = 1",
        rows: [[1]],
        controlRows: [],
      },
      {
        sql: `UPDATE OR REPLACE category SET name = 'books' ${assignment} WHERE id = 2`,
        error: isRefused
          ? "SQLITE_CONSTRAINT: cannot update a row of category that a foreign key action or trigger of REPLACE has changed; delete the conflicting row first"
          : undefined,
      },
      "COMMIT",
      {
        sql: `SELECT (SELECT id FROM category WHERE name = 'books'), (SELECT count(*) FROM pragma_foreign_key_check),
        (SELECT count(*) FROM category WHERE parent_id = 1) - (SELECT count(*) FROM category NOT INDEXED WHERE parent_id = 1),
        (SELECT * FROM pragma_integrity_check)`,
        rows: [[isRefused ? 1 : 2, 0, 0, "ok"]],
        controlRows: [[2, 0, 0, "ok"]],
      },
    ],
  })),
];
