// Concurrent requests of 100 KB each execute one stored text 1,000 times, and the node exceeds memory_limit.
// CONTROL=1 stores the same text, but executes a short one.
// Bug id: ops-135.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const LIMIT_MIB = Number(process.env.LIMIT_MIB ?? 1024);
const REQUEST_COUNT = Number(process.env.REQUEST_COUNT ?? 48);
const cluster = await ManualCluster.start({ settings: { memory_limit: `${LIMIT_MIB}MiB` } });
const node = await cluster.addNode("us-1", "us");
for (const name of ["shop", "other"]) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, "CREATE TABLE item (value)");
}
const requests = [
  { type: "store_sql", sql_id: 1, sql: "SELECT 1 AS value".padEnd(65000) },
  { type: "store_sql", sql_id: 2, sql: "SELECT 1 AS value" },
  ...Array(1000).fill({ type: "execute", stmt: { sql_id: IS_CONTROL ? 2 : 1 } }),
];
let responses;
Promise.all(
  Array.from({ length: REQUEST_COUNT }, () => cluster.runSql(node, "shop", requests)),
).then((all) => (responses = all));
let refusedCount = 0;
for (; !responses; await sleep(20))
  if ((await cluster.runSql(node, "other", "SELECT * FROM item")).status !== 200) ++refusedCount;
const peakMib =
  /VmHWM:\s+(\d+)/.exec(fs.readFileSync(`/proc/${node.process.pid}/status`, "utf8"))[1] >> 10;
const successCount = responses.filter((response) => response.status === 200).length;
reportVerdict(
  peakMib > LIMIT_MIB,
  `peak resident ${peakMib} MiB of ${LIMIT_MIB}; ${successCount} of ${REQUEST_COUNT} requests succeeded; ${refusedCount} reads of another database failed`,
);
