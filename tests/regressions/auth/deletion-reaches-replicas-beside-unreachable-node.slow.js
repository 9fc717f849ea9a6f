// Region ap is cut off from its peers, but still writes heartbeats. A database of us with a reachable replica in eu is deleted.
// CONTROL=1 leaves ap reachable.
// Bug id: ops-16.
import { findFreePort, IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu", "ap"],
  usesAuthentication: true,
});
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu");
await cluster.addNode("ap-1", "ap", {
  settings: IS_CONTROL ? {} : { advertise_peer_address: `127.0.0.1:${await findFreePort()}` },
});
await sleep(3000);

let servedCount = 0;
const names = ["a", "b", "c"];
for (const name of names) {
  const authToken = cluster.signToken({ id: name });
  await cluster.requireAdmin(usNode, "PUT", `/databases/${name}`, {});
  const { token } = await cluster.requireSql(usNode, name, "CREATE TABLE orders AS SELECT 1");
  const readOrders = () =>
    cluster.runSql(euNode, name, "SELECT * FROM orders", {
      authToken,
      headers: { "wakedb-min-token": token },
    });
  await waitUntil(
    async () => (await readOrders()).headers.get("wakedb-served-by")?.includes("role=replica"),
    20000,
    "eu has a replica",
  );
  await cluster.requireAdmin(usNode, "POST", `/databases/${name}/sleep`, {});
  await sleep(300);
  await cluster.requireAdmin(usNode, "DELETE", `/databases/${name}`);
  const response = await readOrders();
  console.log(
    `read of ${name} after the deletion's response: ${response.status} ${response.headers.get("wakedb-served-by") ?? ""}`,
  );
  servedCount += response.status === 200;
}
reportVerdict(
  servedCount > 0,
  `a reachable replica served ${servedCount} of ${names.length} deleted databases to their revoked tokens`,
);
