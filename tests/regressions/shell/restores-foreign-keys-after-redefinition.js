// After Prisma's RedefineTables block, the shell ignores foreign_keys=ON, and a DELETE does not cascade.
// CONTROL=1 omits the comment.
// Bug id: sql-14.
import { spawnSync } from "node:child_process";
import { IS_CONTROL, WAKEDB, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, describeResult, runWithoutErrors } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "shop");
await runWithoutErrors(node, "shop", [
  "CREATE TABLE note(a)",
  "CREATE TABLE role(id INTEGER PRIMARY KEY, name)",
  "CREATE TABLE permission(id REFERENCES role ON DELETE CASCADE, action)",
  "INSERT INTO role VALUES (1, 'admin')",
  "INSERT INTO permission VALUES (1, 'delete')",
]);
const input = `${IS_CONTROL ? "" : "-- RedefineTables"}
PRAGMA foreign_keys=OFF;
CREATE TABLE new_note(a, b); DROP TABLE note; ALTER TABLE new_note RENAME TO note;
PRAGMA foreign_keys=ON;
DELETE FROM role;
INSERT INTO role(name) VALUES ('guest');`;
const shell = spawnSync(WAKEDB, ["shell", "shop", "--url", node.url], {
  input,
  env: {},
  timeout: 30000,
});
if (shell.error) throw shell.error;
const rows = await describeResult(
  node,
  "shop",
  "SELECT name, action FROM role JOIN permission USING (id) WHERE name = 'guest'",
);
reportVerdict(rows !== "[]", `exit code ${shell.status}; permissions of the new role: ${rows}`);
