// Statements that all succeed leave a database whose export succeeds, but cannot be imported.
// CONTROL=1 omits the last statement of each case.
// Bug id: ops-51.
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const CASES = {
  "json-subtype": [
    "CREATE TABLE event (tenant TEXT, payload TEXT)",
    "CREATE UNIQUE INDEX event_key ON event (json_array(tenant, payload))",
    "INSERT INTO event VALUES ('a', json_object('kind', 1))",
  ],
  "fts4-content-view": [
    "CREATE TABLE post (title, body)",
    "CREATE VIEW post_text AS SELECT title, body FROM post",
    "CREATE VIRTUAL TABLE search USING fts4(content=post_text)",
    "DROP TABLE post",
    "CREATE TABLE post (title, markdown)",
  ],
  "fts4-compress": [
    "CREATE TABLE post (body)",
    "CREATE VIRTUAL TABLE search USING fts4(body, compress=zip, uncompress=unzip)",
  ],
};
const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const failures = [];
for (const [name, statements] of Object.entries(CASES)) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, IS_CONTROL ? statements.slice(0, -1) : statements);
  const exportPath = path.join(cluster.directory, `${name}.db`);
  const backup = await cluster.runCli(node, "export", name, exportPath);
  if (backup.exitCode !== 0) throw new Error(`export of ${name}: ${backup.stderr}`);
  const recovery = await cluster.runCli(node, "import", `${name}-copy`, exportPath);
  if (recovery.exitCode !== 0) failures.push(`${name}: ${recovery.stderr.slice(0, 110)}`);
}
reportVerdict(failures.length > 0, `${failures.length} imports failed. ${failures.join("; ")}`);
