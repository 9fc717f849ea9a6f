// A query in a deferred transaction starts the background rebuild, whose commit makes the write of the
// database's only client fail. CONTROL=1 restarts the previous release instead.
// Bug id: sql-24.
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, sleep, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE jobs(id INTEGER PRIMARY KEY, body)",
  "CREATE INDEX by_priority ON jobs(body ->> 'priority')",
  `INSERT INTO jobs(body) VALUES ('{"priority": 2}'), ('{"priority": 1}')`,
]);
await cluster.stopNode(node);
if (!IS_CONTROL) node.binary = WAKEDB;
await cluster.startNode(node);
const opened = await cluster.requireSql(node, "db", "BEGIN", { keepOpen: true });
const { baton } = await cluster.requireSql(
  node,
  "db",
  "SELECT id FROM jobs WHERE body ->> 'priority' > 0",
  {
    baton: opened.baton,
    keepOpen: true,
  },
);
await sleep(200);
const { status, errors } = await cluster.runSql(
  node,
  "db",
  ["DELETE FROM jobs WHERE id = 1", "COMMIT"],
  { baton },
);
reportVerdict(
  status !== 200 || Boolean(errors[0]),
  `DELETE: ${errors[0] ? `${errors[0].code} ${errors[0].message}` : status}`,
);
