// A missing layer must give 500 CORRUPT. `verify` and `export` answer 503 "garbage collected" if the database inherited the layer from a
// deleted source, and `verify` if only the retained history lists it.
// CONTROL=1 truncates the layers instead of deleting them.
// Bug id: ops-39.
import { IS_CONTROL, reportVerdict, sendRequest, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
const failures = [];

async function createDatabase(name) {
  const { id } = await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  const { token } = await cluster.requireSql(
    node,
    name,
    "CREATE TABLE item AS SELECT randomblob(2000000) AS body",
  );
  await cluster.requireAdmin(node, "POST", `/databases/${name}/sleep`, { drop_cache: true });
  return { token, keys: await cluster.listKeys("us", new RegExp(`/layers/${id}/`)) };
}

async function damageLayers(keys) {
  for (const key of keys) {
    await sendRequest(
      cluster.buildObjectUrl("us", key),
      IS_CONTROL ? { method: "PUT", body: Buffer.alloc(1) } : { method: "DELETE" },
    );
  }
}

async function expectCorrupt(method, adminPath, body) {
  const { status, text } = await cluster.sendAdmin(node, method, adminPath, body);
  console.log(`${method} ${adminPath}: ${status} ${text.slice(0, 200)}`);
  if (status !== 500) failures.push(`${adminPath}=${status}`);
}

const inherited = await createDatabase("undeleted");
await cluster.requireAdmin(node, "DELETE", "/databases/undeleted");
await cluster.requireAdmin(node, "POST", "/databases/undeleted/undelete", {});
await damageLayers(inherited.keys);
await expectCorrupt("POST", "/databases/undeleted/verify");
await expectCorrupt("GET", "/databases/undeleted/export");

const earlier = await createDatabase("compacted");
for (let index = 0; index < 6; ++index) {
  await cluster.requireSql(node, "compacted", [
    "UPDATE item SET body = randomblob(2500000)",
    "VACUUM",
  ]);
  await cluster.requireAdmin(node, "POST", "/databases/compacted/verify");
  await cluster.requireAdmin(node, "POST", "/databases/compacted/sleep", { drop_cache: true });
}
// A compaction starts 2 s after a wake, and drops the first layer from the current snapshot.
await cluster.requireSql(node, "compacted", "INSERT INTO item VALUES (1)");
await waitUntil(
  async () => (await cluster.requireAdmin(node, "GET", "/databases/compacted")).layer_count < 6,
  30000,
  "the compaction has finished",
);
await damageLayers(earlier.keys);
await expectCorrupt("POST", "/databases/compacted/verify");
reportVerdict(failures.length > 0, `${failures.length} responses are not CORRUPT ${failures}`);
