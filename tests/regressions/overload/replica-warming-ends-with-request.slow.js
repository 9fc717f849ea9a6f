// A read that misses a replica's cache is repeated there in the background. Neither the client's disconnect nor the deletion of the
// database stops that copy, so it uses CPU for 60 s per statement. CONTROL=1 sends the same read without a staleness bound.
// Bug id: stress-10.
import fs from "node:fs";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { createDatabase, readMetric } from "../support/stress_common.js";

const STATEMENT_COUNT = 1000;
const REQUEST_COUNT = 4;
const OBSERVATION_MS = Number(process.env.OBSERVATION_MS ?? 70000);
const cluster = await startCluster({ regions: "us,eu", profile: "express", rttMs: 20 });
const [primaryNode, replicaNode] = cluster.nodes;
await createDatabase(
  primaryNode,
  "tenant",
  [
    "CREATE TABLE t(x)",
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000) INSERT INTO t SELECT randomblob(1000) FROM n",
  ],
  { primary_region: "us" },
);
const headers = { "wakedb-max-staleness-ms": "5000" };
await waitUntil(
  async () =>
    (await runPipeline(replicaNode, "tenant", "SELECT 1", { headers })).headers
      .get("wakedb-served-by")
      ?.includes("replica"),
  20000,
  "a replica serves reads",
);
function readCpuSeconds(pid) {
  const fields = fs.readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
  return (Number(fields[11]) + Number(fields[12])) / 100;
}

// A join without a condition, which the client abandons after 2 s.
const statements = Array(STATEMENT_COUNT).fill(
  "SELECT count(*) FROM t a, t b, t c WHERE length(a.x) + length(b.x) + length(c.x) = 0",
);
await Promise.all(
  Array.from({ length: REQUEST_COUNT }, () =>
    runPipeline(replicaNode, "tenant", statements, {
      headers: IS_CONTROL ? {} : headers,
      timeoutMs: 2000,
    }),
  ),
);
const deleted = await sendAdmin(primaryNode, "DELETE", "/databases/tenant");
if (deleted.status >= 300) throw new Error(`DELETE returned ${deleted.status}: ${deleted.text}`);
await sleep(IS_CONTROL ? 5000 : OBSERVATION_MS);
const startSeconds = cluster.nodes.map(({ pid }) => readCpuSeconds(pid));
await sleep(5000);
const coreCounts = cluster.nodes.map(
  ({ pid }, index) => (readCpuSeconds(pid) - startSeconds[index]) / 5,
);
console.log(
  `open SQL connections on the replica's node: ${await readMetric(replicaNode, "wakedb_sql_connections")}`,
);
reportVerdict(
  Math.max(...coreCounts) > 0.3,
  `after the disconnect and the deletion, the primary's node uses ${coreCounts[0].toFixed(2)} cores and the replica's node ${coreCounts[1].toFixed(2)}`,
);
