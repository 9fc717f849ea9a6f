// `db import` must run a script with the corrections of sql-160 and sql-161, without which it damages the
// imported database. CONTROL=1 runs the same script on the node.
// Bug id: ops-152.
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const sql = `BEGIN;
CREATE TABLE member(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, email UNIQUE, login UNIQUE ON CONFLICT IGNORE);
INSERT INTO member VALUES (1, 'a', 'x'), (2, 'b', 'y');
INSERT INTO member VALUES (1, 'c', 'y') ON CONFLICT(email) DO NOTHING;
CREATE TABLE source(a NOT NULL UNIQUE, b, c, PRIMARY KEY(c, b)) WITHOUT ROWID;
CREATE TABLE destination(a PRIMARY KEY, b, c) WITHOUT ROWID;
INSERT INTO source VALUES (1, 2, 3);
INSERT INTO destination SELECT * FROM source;
COMMIT;
`;
if (IS_CONTROL) {
  await cluster.requireAdmin(node, "PUT", "/databases/app", {});
  await cluster.requireSql(node, "app", { type: "sequence", sql });
} else {
  const dumpPath = path.join(cluster.directory, "dump.sql");
  fs.writeFileSync(dumpPath, sql);
  const { exitCode, stderr } = await cluster.runCli(node, "import", "app", dumpPath);
  if (exitCode !== 0) reportVerdict(false, `the import was refused: ${stderr}`);
}
const { rows } = await cluster.requireSql(node, "app", [
  "SELECT count(*) FROM member WHERE email = 'a'",
  "SELECT * FROM destination",
  "PRAGMA integrity_check(1)",
]);
reportVerdict(
  rows.slice(0, 3).join(";") !== "1;1,2,3;ok",
  `${rows[0]} of 1 members found; the copy of 1,2,3 is ${rows[1]}; integrity_check: ${rows[2]}`,
);
