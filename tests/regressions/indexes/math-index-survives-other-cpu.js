// SQL math functions come from the host's libm, whose results depend on the CPU and the glibc version. On a CPU without
// FMA, which GLIBC_TUNABLES imitates, an index on cos() must find every row: through a replica, after a failover, and
// after the import of an export. CONTROL=1 gives all nodes the same CPU features.
// Bug id: ops-49.
import path from "node:path";
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, waitUntil, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const ROW_COUNT = 50000;
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const launcherPath = path.join(cluster.directory, "wakedb-without-fma");
fs.writeFileSync(
  launcherPath,
  `#!/bin/sh\nGLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-FMA4 exec "${WAKEDB}" "$@"\n`,
  { mode: 0o755 },
);
const firstNode = await cluster.addNode("a", "us");
await cluster.requireAdmin(firstNode, "PUT", "/databases/map", {});
await cluster.requireSql(firstNode, "map", [
  "CREATE TABLE point (id INTEGER PRIMARY KEY, latitude REAL)",
  "CREATE INDEX point_cosine ON point (cos(radians(latitude)))",
  `WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter WHERE n < ${ROW_COUNT})
   INSERT INTO point SELECT n, n * 90.0 / ${ROW_COUNT} FROM counter`,
]);
const exportPath = path.join(cluster.directory, "map.db");
const backup = await cluster.runCli(firstNode, "export", "map", exportPath);
if (backup.exitCode !== 0) throw new Error(`export: ${backup.stderr}`);
if (fs.readFileSync(exportPath).readUInt32BE(72) !== 0)
  reportVerdict(true, "the export has a math fingerprint in its reserved header bytes");
const nodeOptions = { binary: IS_CONTROL ? WAKEDB : launcherPath };
const node = await cluster.addNode("b", "us", nodeOptions);
const replica = await cluster.addNode("c", "eu", nodeOptions);

async function listMissedIds(server, database, options) {
  const { rows } = await cluster.requireSql(
    server,
    database,
    `SELECT id FROM point AS probe NOT INDEXED WHERE NOT EXISTS
       (SELECT 1 FROM point WHERE cos(radians(latitude)) = cos(radians(probe.latitude)))`,
    options,
  );
  return rows[0].flat();
}

const boundOptions = { headers: { "wakedb-max-staleness-ms": "600000" } };
await waitUntil(
  async () =>
    (await cluster.runSql(replica, "map", "SELECT max(id) FROM point", boundOptions)).headers
      .get("wakedb-served-by")
      ?.includes("role=replica"),
  30000,
  "the replica serves reads",
);
// A replica forwards the query until it has fetched the pages.
const replicaIds = [];
for (let count = 0; count < 8 && replicaIds.length === 0; ++count)
  replicaIds.push(...(await listMissedIds(replica, "map", boundOptions)));
await cluster.stopNode(firstNode);

const verification = await cluster.sendAdmin(node, "POST", "/databases/map/verify");
const failoverIds = await listMissedIds(node, "map");
const deletion = await cluster.runSql(
  node,
  "map",
  `DELETE FROM point WHERE id = ${failoverIds[0] ?? 1}`,
);
const recovery = await cluster.runCli(node, "import", "recovered", exportPath);
const importIds = recovery.exitCode === 0 ? await listMissedIds(node, "recovered") : [];
const missCounts = [replicaIds, failoverIds, importIds].map((ids) => ids.length);
reportVerdict(
  missCounts.some(Boolean) ||
    verification.status !== 200 ||
    Boolean(deletion.errors[0]) ||
    recovery.exitCode !== 0,
  `lookups miss ${missCounts.join(", ")} of ${ROW_COUNT} rows; verify: ${verification.status}; ` +
    `DELETE: ${deletion.errors[0]?.code ?? "ok"}; import: exit code ${recovery.exitCode} ${recovery.stderr.slice(0, 120)}`,
);
