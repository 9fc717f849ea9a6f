// The backup is turned off and on through one node, while another serves reads and answers for the status.
// PUTs of layers are then held, in place of a long first copy. CONTROL=1 sends both changes to the owner.
import { formatBucketUrl, requireAdmin, requireSql, startNode } from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, sendAdmin, sleep } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const port = await processes.startLocalStore(["wakedb", "backup"]);
let holdsLayers = false;
const backupPort = await processes.startStoreProxy(port, ({ method, url, forward }) => {
  if (!(holdsLayers && method === "PUT" && url.includes("/layers/"))) forward();
});
const options = {
  stores: { us: formatBucketUrl("wakedb", port) },
  backupStore: formatBucketUrl("backup", backupPort),
};
const nodes = [await startNode("us-1", options), await startNode("us-2", options)];
await processes.waitForMembership(nodes);
const names = ["shop0", "shop1", "shop2", "shop3", "shop4", "shop5"];
const getStatus = (name) => requireAdmin(nodes[0], "GET", `/databases/${name}`);
for (const name of names) {
  await requireAdmin(nodes[0], "PUT", `/databases/${name}`, {});
  await requireSql(nodes[0], name, ["CREATE TABLE t(v)", "INSERT INTO t VALUES (1)"]);
  await requireAdmin(nodes[0], "POST", `/databases/${name}/sleep`, {});
}
await sleep(1500);
holdsLayers = true;
for (const name of names) {
  await requireSql(nodes[0], name, "SELECT v FROM t");
  const { owner } = await getStatus(name);
  const target = nodes.find(({ id }) => (id === owner) === IS_CONTROL);
  for (const backup of [false, true]) {
    await requireAdmin(target, "PATCH", `/databases/${name}`, { backup });
    await sleep(100);
  }
}
const statuses = new Map();
for (let index = 0; index < 40; ++index, await sleep(1000)) {
  for (const name of names) {
    await requireSql(nodes[0], name, "SELECT v FROM t");
    statuses.set(name, (await getStatus(name)).backup_status);
  }
}
const failures = [];
for (const [name, status] of statuses) {
  if (status.state !== "active") continue;
  const restore = await sendAdmin(nodes[0], "PUT", `/databases/${name}-restored`, {
    from_backup: { database: name },
  });
  if (restore.status !== 201)
    failures.push(
      `${name} has state=active and lag_ms=${status.lag_ms}, but its restore gets ${restore.status}: ${restore.json.message}`,
    );
}
reportVerdict(
  failures.length > 0,
  `${failures.length} of ${names.length} statuses are wrong after 40 s. ${failures[0] ?? ""}`,
);
