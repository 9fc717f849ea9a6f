// A database is deleted, and purged while its former owner is paused. The owner resumes, and copies the purged rows
// into a summary slot. CONTROL=1 resumes the owner before the purge.
// Bug id: ops-36.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const MARKER = "CONFIDENTIAL-ROW";
const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const owner = await cluster.addNode("us-1", "us");
const purger = await cluster.addNode("eu-1", "eu");
for (const name of ["neighbor", "shop"]) {
  await cluster.requireAdmin(owner, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(owner, name, "CREATE TABLE item (value)");
}
// Random padding keeps the pages incompressible, so the marker is stored literally.
const insertSql = `INSERT INTO item VALUES (unhex(hex(randomblob(1900)) || hex('${MARKER}') || hex(randomblob(1900))))`;
await cluster.requireSql(owner, "shop", [insertSql, insertSql, insertSql]);
await cluster.requireAdmin(owner, "DELETE", "/databases/shop");

async function waitForOwnerState(expectedState) {
  await waitUntil(
    async () => {
      const { nodes } = await cluster.requireAdmin(purger, "GET", "/nodes");
      return nodes.find((node) => node.id === owner.id)?.state === expectedState;
    },
    30000,
    `node ${owner.id} is ${expectedState}`,
  );
}
await waitForOwnerState("active");
owner.process.kill("SIGSTOP");
await waitForOwnerState("down");
if (IS_CONTROL) {
  owner.process.kill("SIGCONT");
  await waitForOwnerState("active");
}
await cluster.requireAdmin(purger, "POST", "/databases/shop/purge", {});
owner.process.kill("SIGCONT");
await waitForOwnerState("active");
for (let index = 0; index < 20; ++index)
  await cluster.requireSql(owner, "neighbor", "INSERT INTO item VALUES (1)");

const markedKeys = [];
for (const key of await cluster.listKeys("us")) {
  const response = await fetch(cluster.buildObjectUrl("us", key));
  if (Buffer.from(await response.arrayBuffer()).includes(MARKER)) markedKeys.push(key);
}
reportVerdict(
  markedKeys.length > 0,
  `${markedKeys.length} objects hold the purged rows after the neighbor's next writes ${markedKeys}`,
);
