// A node rotates its stream, because one database cannot flush. A database that is still on the previous stream is purged.
// The node seals that stream, which ends the sessions of its other databases.
// CONTROL=1 lets the flush succeed, so there is no rotation.
// flush_interval and max_retained_slots are lowered to shorten the run.
// Bug id: ops-34.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  // The neighbor's transaction is idle while the purge reads the retained slots.
  settings: { flush_interval: "5s", max_retained_slots: 100, idle_transaction_timeout: "50s" },
});
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
const { id: blockedId } = await cluster.requireAdmin(node, "PUT", "/databases/blocked", {});
node.proxy.intercept = (request) =>
  !IS_CONTROL && request.method === "PUT" && request.url.includes(`/layers/${blockedId}/`)
    ? 503
    : "pass";
// After a wake by a read, the commit is in the log.
await cluster.requireSql(node, "blocked", "SELECT 1");
await cluster.requireSql(node, "blocked", "CREATE TABLE item (value)");

// A temporary table keeps a database on the previous stream.
const batons = {};
async function runInSession(name, sql, keepOpen = true) {
  const response = await cluster.requireSql(node, name, sql, { baton: batons[name], keepOpen });
  batons[name] = response.baton;
}
for (const name of ["shop", "neighbor"]) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await runInSession(name, ["CREATE TABLE item (value)", "CREATE TEMP TABLE scratch (value)"]);
}
const writeNeighbor = () => runInSession("neighbor", "INSERT INTO item VALUES (1)");
const startTime = Date.now();
await waitUntil(
  async () => {
    for (let index = 0; index < 10; ++index) await writeNeighbor();
    await runInSession("shop", "SELECT count(*) FROM scratch");
    if (IS_CONTROL) return Date.now() - startTime > 10000;
    return (await cluster.listKeys("us", /\/streams\//)).length > 1;
  },
  120000,
  "the node opens a second stream",
);
await sleep(2000);

await runInSession("shop", "SELECT 1", false);
await runInSession("neighbor", ["BEGIN", "INSERT INTO item VALUES (2)"]);
await cluster.requireAdmin(node, "DELETE", "/databases/shop?purge=true");
const commit = await cluster.runSql(node, "neighbor", "COMMIT", { baton: batons.neighbor });
const isFenced = fs.readFileSync(node.log, "utf8").includes("stream_fenced");
reportVerdict(
  isFenced || commit.status !== 200 || commit.errors.some(Boolean),
  `stream_fenced logged: ${isFenced}; the neighbor's COMMIT: ${commit.status} ${commit.json?.code ?? commit.errors.find(Boolean)?.code ?? "ok"}`,
);
