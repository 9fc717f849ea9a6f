// Creates 128 concurrent forks of a 9 MB database at a token. CONTROL=1 forks its current state.
// Bug id: ops-18.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const FORK_COUNT = Number(process.env.FORK_COUNT ?? 128);
const LIMIT_MIB = 512;
const cluster = await ManualCluster.start({
  profile: "standard",
  settings: { memory_limit: `${LIMIT_MIB}MiB` },
});
const node = await cluster.addNode("us-1", "us");
const insertRows = (rowCount) =>
  cluster.requireSql(
    node,
    "shop",
    `WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter WHERE n < ${rowCount})
     INSERT INTO files SELECT randomblob(4000) FROM counter`,
  );
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE files (content)");
const { token } = await insertRows(700);
await insertRows(1500);
// The restart resets the peak resident size.
await cluster.stopNode(node);
await cluster.startNode(node);

const requests = [];
for (let index = 0; index < FORK_COUNT; index++) {
  requests.push(
    cluster.sendAdmin(node, "PUT", `/databases/fork-${index}`, {
      fork_from: { database: "shop", ...(!IS_CONTROL && { token }) },
    }),
  );
}
const statuses = (await Promise.all(requests)).map((response) => response.status);
if (!statuses.includes(201)) throw new Error(`no fork was created: ${statuses}`);
const peakMib = Math.round(
  /VmHWM:\s*(\d+)/.exec(fs.readFileSync(`/proc/${node.process.pid}/status`, "utf8"))[1] / 1024,
);
reportVerdict(
  peakMib > LIMIT_MIB,
  `${FORK_COUNT} forks: peak of ${peakMib} MiB with memory_limit=${LIMIT_MIB}MiB, statuses ${[...new Set(statuses)]}`,
);
