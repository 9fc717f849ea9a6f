// ALTER COLUMN orphans rows of a child table that has another, mismatched foreign key.
// CONTROL=1 omits the mismatched key.
// Bug id: sql-15.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, describeResult, runWithoutErrors } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "shop");
await runWithoutErrors(node, "shop", [
  "CREATE TABLE other(k)",
  "CREATE TABLE parent(c UNIQUE COLLATE NOCASE)",
  "CREATE TABLE child(c REFERENCES parent(c))",
  "INSERT INTO parent VALUES ('a')",
  "INSERT INTO child VALUES ('A')",
  ...(IS_CONTROL ? [] : ["ALTER TABLE child ADD k REFERENCES other(k)"]),
]);
const result = await describeResult(node, "shop", "ALTER TABLE parent ALTER COLUMN c TO c UNIQUE");
const orphans = await describeResult(
  node,
  "shop",
  "SELECT c FROM child WHERE NOT EXISTS (SELECT 1 FROM parent WHERE parent.c = child.c)",
);
reportVerdict(orphans !== "[]", `ALTER COLUMN: ${result}; new orphans: ${orphans}`);
