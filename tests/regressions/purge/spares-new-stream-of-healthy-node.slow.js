// The purge of a damaged manifest stops the owner's stream. It then seals the replacement stream, whose trim mark is stored before the heartbeat names it.
// CONTROL=1 omits the damage.
// Bug id: ops-47.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, sendRequest, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";
const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  profile: "local",
});
const owner = await cluster.addNode("us-1", "us", { usesProxy: true });
await createItemDatabase(cluster, owner, "neighbor");
owner.proxy.intercept = async ({ method, url }) => {
  if (method === "PUT" && url.endsWith("us-1")) await sleep(300);
  return "pass";
};
const listStreams = async () =>
  (await cluster.listKeys("us", /\/streams\//)).map((key) => key.split("/").at(-1));
const results = [];
for (let index = 0; index < 5; ++index) {
  await createItemDatabase(cluster, owner, "shop");
  await cluster.requireAdmin(owner, "POST", "/databases/neighbor/sleep", {});
  const [key] = await cluster.listKeys("us", /manifests?\/shop$/),
    formerIds = await listStreams();
  if (!IS_CONTROL)
    await sendRequest(cluster.buildObjectUrl("us", key), { method: "PUT", body: Buffer.alloc(1) });
  let purge;
  const statuses = [];
  do {
    purge = await cluster.sendAdmin(owner, "DELETE", "/databases/shop?purge=true");
    statuses.push(purge.status === 200 ? 200 : purge.text);
  } while (purge.status === 503);
  const log = fs.readFileSync(owner.log, "utf8");
  const isSealed = (await listStreams()).some(
    (id) => !formerIds.includes(id) && log.includes(`takeover_started node=us-1 stream=${id}`),
  );
  await sleep(3000);
  const startTime = Date.now(),
    write = await cluster.runSql(owner, "neighbor", "INSERT INTO item VALUES (1)"),
    latencyMs = Date.now() - startTime;
  const { rows } = await cluster.requireSql(owner, "neighbor", "SELECT count(*) FROM item");
  results.push({
    statuses,
    isSealed,
    write: write.status === 200 && !write.errors[0] ? 200 : write.text,
    latencyMs,
    rowCount: `${rows[0]}`,
  });
  console.log(JSON.stringify(results.at(-1)));
}
reportVerdict(
  results.some(({ isSealed }) => isSealed),
  `${results.filter(({ isSealed }) => isSealed).length} of 5 purges sealed the new stream, and ${results.filter(({ write }) => write !== 200).length} later writes failed`,
);
