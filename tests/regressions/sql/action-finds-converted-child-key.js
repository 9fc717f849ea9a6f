// ON DELETE CASCADE must delete exactly the rows whose key equals the parent's after the parent's affinity.
// CONTROL=1 declares the child column with the parent's type.
// Bug id: sql-180.
import { checkSqlCases, collectErrorsAndRows } from "../support/sql_cases.js";

// The parent's type, the child's type, the deleted key, the keys that reference it, and another key.
const CASES = [
  ["TEXT", "", "'5'", "(5), ('5')", "5.0"],
  ["TEXT", "INT", "'05'", "(NULL)", "5"],
  ["TEXT COLLATE NOCASE", "REAL", "'-inf'", "(-9e999), ('-INF')", "9e999"],
  ["TEXT COLLATE RTRIM", "", "'5 '", "(5), ('5')", "'05'"],
  ["BIGINT", "TEXT", "5", "(5), (5.0), (' 5')", "50"],
  ["REAL", "", "5", "(5), ('5'), ('05')", "'6'"],
];
await checkSqlCases(
  CASES.map(([parentType, childType, deletedKey, childRows, otherKey]) => ({
    name: `${parentType} parent, ${childType || "untyped"} child`,
    statements: [
      `CREATE TABLE parent(id ${parentType} PRIMARY KEY)`,
      [childType, parentType].map(
        (type) => `CREATE TABLE child(parent_id ${type} REFERENCES parent ON DELETE CASCADE)`,
      ),
      "CREATE INDEX child_parent ON child(parent_id)",
      `INSERT INTO parent VALUES (${deletedKey}), (${otherKey})`,
      `INSERT INTO child VALUES (${otherKey}), ${childRows}`,
      `DELETE FROM parent WHERE id = ${deletedKey}`,
      "SELECT rowid FROM child WHERE parent_id IS NOT NULL",
    ],
    expected: [[1]],
  })),
  collectErrorsAndRows,
);
