// A write that rebuilds stale indexes holds the lock for longer than request_timeout, so the
// background rebuild gives up. If the client then times out, each retry starts from the beginning.
// CONTROL=1 makes the client disconnect before request_timeout, and the background rebuild runs.
// Bug id: sql-23.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await importWithStaleIndexes(cluster, node, "db", [
  "CREATE TABLE other(x)",
  "CREATE TABLE documents(body)",
  `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 30000)
   INSERT INTO documents SELECT json_object('a', i) FROM n`,
  // The expression stands for a large table: it takes several seconds to compute.
  `CREATE INDEX slow ON documents(length(replace(hex(zeroblob(10000 + (body ->> 'a') % 2)), '0', 'ab')))`,
]);
await cluster.stopNode(node);
await cluster.startNode(
  Object.assign(node, { settings: { request_timeout: IS_CONTROL ? "4s" : "1s" } }),
);

const statuses = [];
while (statuses.length < 90 && statuses.at(-1) !== 200) {
  const { baton } = await cluster.runSql(node, "db", "BEGIN", { keepOpen: true });
  if (!baton) {
    statuses.push("no stream");
    continue;
  }
  const { status, errors } = await cluster.runSql(
    node,
    "db",
    ["INSERT INTO other VALUES (1)", "COMMIT"],
    {
      baton,
      timeoutMs: 2000,
    },
  );
  statuses.push(errors.find(Boolean)?.code ?? status);
  await sleep(200);
}
const failureCount = fs.readFileSync(node.log, "utf8").split("index_rebuild_failed").length - 1;
reportVerdict(
  statuses.at(-1) !== 200,
  `statuses (0 is the client's timeout): ${statuses}; index_rebuild_failed ${failureCount} times`,
);
