// A fork's pin is missing for a while. `verify` passes, the collection of the deleted source removes the live fork's
// layers, and putting the pin back does not restore the fork. CONTROL=1 keeps the pin.
// Bug id: ops-53.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  settings: {
    retention_period: "1s",
    collection_grace_period: "1s",
    collection_step_interval: "10ms",
    collection_pass_interval: "500ms",
  },
});
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/source", {});
await cluster.requireSql(node, "source", [
  "CREATE TABLE orders (total)",
  "INSERT INTO orders VALUES (1)",
]);
await cluster.requireAdmin(node, "PUT", "/databases/copy", { fork_from: { database: "source" } });
const [pinKey] = await cluster.listKeys("us", /\/pins\/\w+\/\d+\//);
if (!pinKey) throw new Error("the fork has no pin");
const pinUrl = cluster.buildObjectUrl("us", pinKey);
const pinBytes = await (await fetch(pinUrl)).arrayBuffer();
if (!IS_CONTROL) await fetch(pinUrl, { method: "DELETE" });
const firstVerification = await cluster.sendAdmin(node, "POST", "/databases/copy/verify");
await cluster.requireAdmin(node, "DELETE", "/databases/source");
await sleep(8000);
if (!(await fetch(pinUrl, { method: "PUT", body: pinBytes })).ok)
  throw new Error("the PUT of the pin failed");
const verification = await cluster.sendAdmin(node, "POST", "/databases/copy/verify");
await cluster.requireAdmin(node, "POST", "/databases/copy/sleep", { drop_cache: true });
const query = await cluster.runSql(node, "copy", "SELECT * FROM orders");
reportVerdict(
  verification.status !== 200,
  `verify without the pin: ${firstVerification.status}; after its return, query: ${query.status}, verify: ${verification.status} ${verification.text.slice(0, 160)}`,
);
