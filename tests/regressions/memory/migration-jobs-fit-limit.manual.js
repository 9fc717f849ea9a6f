// Each database in progress holds two unreserved copies of its job's migration, so jobs exceed memory_limit.
// CONTROL=1 uses a concurrency of 32.
import fs from "node:fs";

import { makeNames, waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, sendAdmin, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const MEMORY_LIMIT_MIB = 512;
const JOB_COUNT = 4;
const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  usesAuthentication: true,
  settings: { memory_limit: `${MEMORY_LIMIT_MIB}MiB`, threads: 1 },
});
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu");
await waitForMembership(cluster);
const names = makeNames("tenant7-", 1000);
await Promise.all(
  Array.from({ length: 32 }, async () => {
    while (names.length > 0)
      await cluster.requireAdmin(euNode, "PUT", `/databases/${names.pop()}`, {});
  }),
);
await cluster.requireAdmin(usNode, "PUT", "/databases/bystander", {});

const headers = cluster.buildHeaders(cluster.signToken({ admin: { prefix: "tenant7-" } }));
for (let index = 0; index < JOB_COUNT; index++) {
  const sql = `CREATE TABLE seed${index} (value);\n${`INSERT INTO seed${index} VALUES ('${"x".repeat(1000)}');\n`.repeat(230)}`;
  const job = {
    kind: "migrate",
    selector: { prefix: "tenant7-" },
    migration: { name: `seed${index}`, sql },
    concurrency: IS_CONTROL ? 32 : 1000,
  };
  const response = await sendAdmin(usNode, "POST", "/jobs", job, { headers });
  if (![201, 400, 429].includes(response.status))
    throw new Error(`POST /jobs: ${response.status} ${response.text}`);
}
let refusedCount = 0;
const PROBE_COUNT = 40;
for (let index = 0; index < PROBE_COUNT; index++, await sleep(250))
  refusedCount += (await cluster.runSql(usNode, "bystander", "SELECT 1")).status !== 200;
const peakMib = Math.round(
  /VmHWM:\s+(\d+)/.exec(fs.readFileSync(`/proc/${usNode.process.pid}/status`, "utf8"))[1] / 1024,
);
reportVerdict(
  peakMib > 1.25 * MEMORY_LIMIT_MIB,
  `the jobs' node had ${peakMib} MiB resident with memory_limit=${MEMORY_LIMIT_MIB}MiB, and refused ${refusedCount} of ${PROBE_COUNT} reads of another tenant`,
);
