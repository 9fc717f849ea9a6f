// A STORED column of cos() differs from the same expression on a CPU without FMA, which GLIBC_TUNABLES imitates.
// CONTROL=1 gives both nodes the same CPU features.
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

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
  "CREATE TABLE point (latitude REAL, cosine AS (cos(radians(latitude))) STORED)",
  "INSERT INTO point SELECT value * 90.0 / 50000 FROM generate_series(1, 50000)",
]);
await cluster.stopNode(firstNode);
const node = await cluster.addNode("b", "us", { binary: IS_CONTROL ? WAKEDB : launcherPath });
const { rows } = await cluster.requireSql(
  node,
  "map",
  "SELECT count(*) FROM point WHERE cosine != cos(radians(latitude))",
);
reportVerdict(rows[0][0][0] !== "0", `${rows[0][0][0]} stored values differ from their expression`);
