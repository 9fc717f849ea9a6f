// SQL math functions come from the host's libm, whose results depend on the CPU and the glibc version. After a node is
// replaced by one on a CPU without FMA, which GLIBC_TUNABLES imitates, an index on cos() misses rows,
// and the export cannot be imported. CONTROL=1 gives both nodes the same CPU features.
import path from "node:path";
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const ROW_COUNT = 50000;
const cluster = await ManualCluster.start();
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
const node = await cluster.addNode("b", "us", { binary: IS_CONTROL ? WAKEDB : launcherPath });
await cluster.stopNode(firstNode);

const { rows } = await cluster.requireSql(
  node,
  "map",
  `SELECT id FROM point AS probe NOT INDEXED WHERE NOT EXISTS
     (SELECT 1 FROM point WHERE cos(radians(latitude)) = cos(radians(probe.latitude)))`,
);
const missedIds = rows[0].flat();
const deletion = await cluster.runSql(
  node,
  "map",
  `DELETE FROM point WHERE id = ${missedIds[0] ?? 1}`,
);
const recovery = await cluster.runCli(node, "import", "recovered", exportPath);
reportVerdict(
  missedIds.length > 0 || Boolean(deletion.errors[0]) || recovery.exitCode !== 0,
  `lookups miss ${missedIds.length} of ${ROW_COUNT} rows; DELETE: ${deletion.errors[0]?.code ?? "ok"}; ` +
    `import: exit code ${recovery.exitCode} ${recovery.stderr.slice(0, 120)}`,
);
