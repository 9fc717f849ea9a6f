// An UPDATE of the TEXT key of a WITHOUT ROWID row that references itself through an indexed INT column is refused.
// CONTROL=1 omits the index.
// Bug id: sql-182.
import { checkSqlCases, collectErrorsAndRows } from "../support/sql_cases.js";

const statements = [
  "CREATE TABLE node(id TEXT PRIMARY KEY, parent_id INT REFERENCES node ON DELETE SET NULL ON UPDATE SET NULL) WITHOUT ROWID",
  ["CREATE INDEX node_parent ON node(parent_id)", "SELECT 1"],
  "REPLACE INTO node VALUES (1, 1)",
  "UPDATE OR REPLACE node SET id = 2, parent_id = 1",
  "SELECT * FROM node",
];
await checkSqlCases([{ name: "UPDATE", statements, expected: [[2, null]] }], collectErrorsAndRows);
