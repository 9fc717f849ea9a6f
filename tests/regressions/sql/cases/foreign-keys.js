// Foreign keys and their actions. A comment describes the bug of the cases after it.

export default [
  // sql-180: ON DELETE CASCADE must delete exactly the rows whose key equals the parent's after the
  // parent's affinity.
  // Columns: the parent's type, the child's type, the deleted key, the keys that reference it, and another key.
  ...[
    ["TEXT", "", "'5'", "(5), ('5')", "5.0"],
    ["TEXT", "INT", "'05'", "(NULL)", "5"],
    ["TEXT COLLATE NOCASE", "REAL", "'-inf'", "(-9e999), ('-INF')", "9e999"],
    ["TEXT COLLATE RTRIM", "", "'5 '", "(5), ('5')", "'05'"],
    ["BIGINT", "TEXT", "5", "(5), (5.0), (' 5')", "50"],
    ["REAL", "", "5", "(5), ('5'), ('05')", "'6'"],
  ].map(([parentType, childType, deletedKey, childRows, otherKey]) => ({
    name: `ON DELETE CASCADE finds a converted child key: ${parentType} parent, ${childType || "untyped"} child`,
    steps: [
      `CREATE TABLE parent(id ${parentType} PRIMARY KEY)`,
      {
        sql: `CREATE TABLE child(parent_id ${childType} REFERENCES parent ON DELETE CASCADE)`,
        control: `CREATE TABLE child(parent_id ${parentType} REFERENCES parent ON DELETE CASCADE)`,
      },
      "CREATE INDEX child_parent ON child(parent_id)",
      `INSERT INTO parent VALUES (${deletedKey}), (${otherKey})`,
      `INSERT INTO child VALUES (${otherKey}), ${childRows}`,
      `DELETE FROM parent WHERE id = ${deletedKey}`,
      { sql: "SELECT rowid FROM child WHERE parent_id IS NOT NULL", rows: [[1]] },
    ],
  })),
  // sql-180: A DELETE of a TEXT parent key misses an integer in an untyped child column, and
  // commits an orphan.
  {
    name: "a TEXT parent finds its untyped child: CASCADE",
    steps: [
      "CREATE TABLE parent(id TEXT PRIMARY KEY)",
      "CREATE TABLE child(parent_id REFERENCES parent ON DELETE CASCADE)",
      "INSERT INTO parent VALUES (5)",
      { sql: "INSERT INTO child VALUES (5)", control: "INSERT INTO child VALUES ('5')" },
      "DELETE FROM parent WHERE id = 5",
      { sql: "SELECT count(*) FROM pragma_foreign_key_check", rows: [[0]] },
    ],
  },
  {
    name: "a TEXT parent finds its untyped child: NO ACTION",
    steps: [
      "CREATE TABLE parent(id TEXT PRIMARY KEY)",
      "CREATE TABLE child(parent_id REFERENCES parent ON DELETE NO ACTION)",
      "INSERT INTO parent VALUES (5)",
      { sql: "INSERT INTO child VALUES (5)", control: "INSERT INTO child VALUES ('5')" },
      {
        sql: "DELETE FROM parent WHERE id = 5",
        error: "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed",
      },
      { sql: "SELECT count(*) FROM pragma_foreign_key_check", rows: [[0]] },
    ],
  },
  // sql-181: The new untyped parent key '2' matches an INT child of the key 2, which cancels the
  // new row's own violation.
  {
    name: "an untyped parent matches only its own children: REPLACE",
    steps: [
      "CREATE TABLE node(id PRIMARY KEY, parent_id INT REFERENCES node)",
      "INSERT INTO node VALUES (2, 2)",
      {
        sql: "REPLACE INTO node VALUES ('2', 9)",
        control: "REPLACE INTO node VALUES ('3', 9)",
        error: "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed",
      },
      { sql: "SELECT count(*) FROM pragma_foreign_key_check", rows: [[0]] },
    ],
  },
  {
    name: "an untyped parent matches only its own children: CASCADE to the INT child of another parent",
    steps: [
      "CREATE TABLE parent(id PRIMARY KEY)",
      "CREATE TABLE child(parent_id INT UNIQUE REFERENCES parent ON DELETE CASCADE)",
      "INSERT INTO parent VALUES (2)",
      { sql: "INSERT INTO parent VALUES ('2')", control: "INSERT INTO parent VALUES ('3')" },
      "INSERT INTO child VALUES (2)",
      "DELETE FROM parent WHERE rowid = 2",
      { sql: "SELECT count(*) FROM child", rows: [[1]] },
    ],
  },
  {
    name: "an untyped parent matches only its own children: CASCADE to the TEXT child of another parent",
    steps: [
      "CREATE TABLE parent(id PRIMARY KEY)",
      "CREATE TABLE child(parent_id TEXT UNIQUE REFERENCES parent ON DELETE CASCADE)",
      "INSERT INTO parent VALUES ('2')",
      { sql: "INSERT INTO parent VALUES (2)", control: "INSERT INTO parent VALUES ('3')" },
      "INSERT INTO child VALUES ('2')",
      "DELETE FROM parent WHERE rowid = 2",
      { sql: "SELECT count(*) FROM child", rows: [[1]] },
    ],
  },
  // sql-163: An INSERT that fails on an immediate foreign key leaves its deferred violation.
  {
    name: "a failed INSERT leaves no deferred violation",
    steps: [
      "CREATE TABLE account(id INTEGER PRIMARY KEY)",
      "CREATE TABLE payment(payer REFERENCES account, payee REFERENCES account DEFERRABLE INITIALLY DEFERRED)",
      "BEGIN",
      "INSERT INTO account VALUES (1)",
      {
        sql: "INSERT INTO payment VALUES (8, 9)",
        control: "INSERT INTO payment VALUES (8, 1)",
        error: "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed",
      },
      "COMMIT",
      { sql: "ROLLBACK", error: "SQLITE_ERROR: cannot rollback - no transaction is active" },
      { sql: "SELECT id FROM account", rows: [[1]] },
    ],
  },
  // sql-162: A statement that can run a SET NULL action stores a row without a parent.
  {
    name: "a possible SET NULL action keeps the parent lookup: INSERT",
    steps: [
      "CREATE TABLE employee(id INTEGER PRIMARY KEY, manager_id UNIQUE REFERENCES employee ON DELETE SET NULL)",
      "INSERT INTO employee VALUES (1, NULL)",
      {
        sql: "INSERT OR REPLACE INTO employee VALUES (2, 9)",
        control: "INSERT INTO employee VALUES (2, 9)",
        error: "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed",
      },
      { sql: "SELECT count(manager_id) FROM employee", rows: [[0]] },
    ],
  },
  {
    name: "a possible SET NULL action keeps the parent lookup: UPDATE",
    steps: [
      "CREATE TABLE employee(id INTEGER PRIMARY KEY, manager_id UNIQUE REFERENCES employee ON DELETE SET NULL)",
      "INSERT INTO employee VALUES (1, NULL)",
      {
        sql: "UPDATE OR REPLACE employee SET manager_id = 9",
        control: "UPDATE employee SET manager_id = 9",
        error: "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed",
      },
      { sql: "SELECT count(manager_id) FROM employee", rows: [[0]] },
    ],
  },
  // sql-174: REPLACE refuses a row that references itself if the two columns have different
  // affinities.
  {
    name: "REPLACE accepts a self-reference of another affinity",
    steps: [
      {
        sql: "CREATE TABLE node(id INT PRIMARY KEY, root_id TEXT REFERENCES node ON DELETE SET NULL)",
        control:
          "CREATE TABLE node(id INT PRIMARY KEY, root_id INT REFERENCES node ON DELETE SET NULL)",
      },
      "REPLACE INTO node VALUES (1, 1)",
      {
        sql: "SELECT count(*), (SELECT count(*) FROM pragma_foreign_key_check) FROM node",
        rows: [[1, 0]],
      },
    ],
  },
  // sql-182: An UPDATE of the TEXT key of a WITHOUT ROWID row that references itself through an
  // indexed INT column is refused.
  {
    name: "UPDATE accepts a self-reference of another affinity",
    steps: [
      "CREATE TABLE node(id TEXT PRIMARY KEY, parent_id INT REFERENCES node ON DELETE SET NULL ON UPDATE SET NULL) WITHOUT ROWID",
      { sql: "CREATE INDEX node_parent ON node(parent_id)", control: "SELECT 1" },
      "REPLACE INTO node VALUES (1, 1)",
      "UPDATE OR REPLACE node SET id = 2, parent_id = 1",
      { sql: "SELECT * FROM node", rows: [["2", null]] },
    ],
  },
  // sql-183: An UPDATE of a key finds its own old row as a child, which cancels the violation of
  // another child.
  {
    name: "an UPDATE of a key counts its own row once",
    steps: [
      "CREATE TABLE node(id TEXT PRIMARY KEY, parent_id TEXT REFERENCES node)",
      "INSERT INTO node VALUES (1, NULL), (2, 1), (3, 2)",
      {
        sql: "UPDATE OR REPLACE node SET id = 1 WHERE id = 2",
        control: "UPDATE OR REPLACE node SET id = 1, parent_id = 1 WHERE id = 2",
        error: "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed",
      },
      { sql: "SELECT count(*) FROM pragma_foreign_key_check", rows: [[0]] },
    ],
  },
  // sql-184: A row that references itself only under the collation of its key is refused.
  {
    name: "a self-reference obeys the collation of its key",
    steps: [
      "CREATE TABLE node(id TEXT COLLATE NOCASE PRIMARY KEY, parent_id TEXT REFERENCES node)",
      { sql: "INSERT INTO node VALUES ('a', 'A')", control: "INSERT INTO node VALUES ('a', 'a')" },
      { sql: "SELECT count(*) FROM node", rows: [[1]] },
    ],
  },
  // sql-213: INSERT ... SELECT * copies its records without searching for their children.
  ...[
    ["DEFERRABLE INITIALLY DEFERRED", "OFF"],
    ["NOT DEFERRABLE", "ON"],
  ].map(([deferral, pragmaValue]) => ({
    name: `INSERT ... SELECT * resolves a deferred violation: ${deferral}`,
    steps: [
      "CREATE TABLE parent(id INTEGER PRIMARY KEY)",
      "CREATE TABLE source(id INTEGER PRIMARY KEY)",
      `CREATE TABLE child(parent_id REFERENCES parent ${deferral})`,
      "INSERT INTO source VALUES (1)",
      "BEGIN",
      `PRAGMA defer_foreign_keys = ${pragmaValue}`,
      "INSERT INTO child VALUES (1)",
      "INSERT INTO parent SELECT * FROM source",
      "COMMIT",
    ],
  })),
];
