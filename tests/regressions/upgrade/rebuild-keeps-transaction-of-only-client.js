// A query in a deferred transaction starts the background rebuild, whose commit makes the write of the
// database's only client fail. CONTROL=1 writes with this release.
// Bug id: sql-24.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
await loadFixture(
  cluster,
  "rebuild-keeps-transaction-of-only-client",
  async (node) => {
    await cluster.requireAdmin(node, "PUT", "/databases/db", {});
    await cluster.requireSql(node, "db", [
      "CREATE TABLE jobs(id INTEGER PRIMARY KEY, body)",
      "CREATE INDEX by_priority ON jobs(body ->> 'priority')",
      `INSERT INTO jobs(body) VALUES ('{"priority": 2}'), ('{"priority": 1}')`,
    ]);
  },
  { usesCurrentRelease: IS_CONTROL },
);
const node = await cluster.addNode("a", "us");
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
