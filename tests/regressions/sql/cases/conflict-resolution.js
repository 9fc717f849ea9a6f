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
  // sql-200: A REPLACE deletion cascades to a trigger that writes a UNIQUE value that was already
  // checked.
  ...[
    "INSERT INTO parent VALUES (3, 9, 1)",
    "INSERT OR REPLACE INTO parent VALUES (1, 9, 1) ON CONFLICT(a) DO UPDATE SET b = 0",
  ].map((sql) => ({
    name: `the cascade of a replaced UNIQUE value keeps another key unique: ${sql.includes("CONFLICT") ? "upsert" : "INSERT"}`,
    steps: [
      "PRAGMA foreign_keys = ON",
      "CREATE TABLE parent(id INTEGER PRIMARY KEY, a UNIQUE, b UNIQUE ON CONFLICT REPLACE)",
      "CREATE TABLE child(parent_id REFERENCES parent ON DELETE CASCADE)",
      {
        sql: "CREATE TRIGGER assign_key AFTER DELETE ON child BEGIN UPDATE parent SET a = 9 WHERE id = 2; END",
        control:
          "CREATE TRIGGER assign_key AFTER DELETE ON child BEGIN UPDATE parent SET a = 8 WHERE id = 2; END",
      },
      "INSERT INTO parent VALUES (1, 1, 1), (2, 2, 2)",
      "INSERT INTO child VALUES (1)",
      { sql, error: "SQLITE_CONSTRAINT: UNIQUE constraint failed: parent.a" },
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
    ],
  })),
  // sql-200: The second check of an UPDATE omits the same indexes. For the others, it compares an outdated register.
  ...["", "WITHOUT ROWID"].flatMap((options) => [
    {
      name: `the trigger of a row that an UPDATE replaces keeps another key unique ${options}`.trim(),
      steps: [
        "PRAGMA recursive_triggers = ON",
        `CREATE TABLE t(id INTEGER PRIMARY KEY, a UNIQUE, b UNIQUE ON CONFLICT REPLACE) ${options}`,
        "CREATE TABLE child(id REFERENCES t ON DELETE CASCADE)",
        "CREATE TRIGGER assign_key AFTER DELETE ON child BEGIN UPDATE t SET a = 9 WHERE id = 2; END",
        "INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)",
        "INSERT INTO child VALUES (1)",
        {
          sql: "UPDATE t SET a = 9, b = 1 WHERE id = 3",
          error: "SQLITE_CONSTRAINT: UNIQUE constraint failed: t.a",
        },
        { sql: "PRAGMA integrity_check", rows: [["ok"]] },
      ],
    },
    {
      name: `UPDATE OR REPLACE does not conflict with its own row ${options}`.trim(),
      steps: [
        `CREATE TABLE t(id INTEGER PRIMARY KEY, a UNIQUE, b UNIQUE) ${options}`,
        "CREATE TABLE child(id REFERENCES t)",
        "INSERT INTO t VALUES (1, 1, 1), (2, 2, 2)",
        "UPDATE OR REPLACE t SET a = 1, b = 2 WHERE id = 2",
        { sql: "SELECT * FROM t", rows: [[2, 1, 2]] },
      ],
    },
  ]),
  // sql-210: After a conflict of the rowid, the excluded values lack the affinity of their columns.
  ...["", "STRICT"].map((options) => ({
    name: `an upsert applies the affinity to its excluded values ${options}`.trim(),
    steps: [
      `CREATE TABLE stock(id INTEGER PRIMARY KEY, quantity INTEGER) ${options}`,
      "INSERT INTO stock VALUES (1, 10)",
      "INSERT INTO stock VALUES (1, '9') ON CONFLICT(id) DO UPDATE SET quantity = max(quantity, excluded.quantity)",
      "INSERT INTO stock VALUES (1, 'unused') ON CONFLICT(id) DO UPDATE SET quantity = quantity + 1",
      { sql: "SELECT quantity FROM stock", rows: [[11]] },
    ],
  })),
];
