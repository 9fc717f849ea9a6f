// Changes one bit of a live database's manifest, and one of a deleted database's manifest.
// CONTROL=1 changes a bit of their layers instead.
// Bug id: backup-07.
import { IS_CONTROL, reportVerdict, sendAdmin, startCluster } from "../support/harness.js";
import { listObjects, requireAdmin, requireSql } from "../support/backup_store.js";

const cluster = await startCluster();
const [node] = cluster.nodes;
async function createDatabase(name) {
  const { token } = await requireAdmin(node, "PUT", `/databases/${name}`, {});
  await requireSql(node, name, "CREATE TABLE notes (text)");
  await requireAdmin(node, "POST", `/databases/${name}/sleep`, { drop_cache: true });
  return token.slice(0, 32);
}
async function damageObject(keyPart) {
  const { bucket, key } = (await listObjects(cluster)).find((object) =>
    object.key.includes(keyPart),
  );
  const url = `${cluster.store.url}/${bucket}/${key}`;
  const bytes = Buffer.from(await (await fetch(url)).arrayBuffer());
  bytes[bytes.length >> 1] ^= 1;
  await fetch(url, { method: "PUT", body: bytes });
}
let failureCount = 0;
async function expectSuccess(description, method, adminPath, body) {
  const response = await sendAdmin(node, method, adminPath, body);
  console.log(`${description}: ${response.status} ${response.text.slice(0, 130)}`);
  if (response.status < 200 || response.status > 299) ++failureCount;
}

const liveId = await createDatabase("live");
await damageObject(IS_CONTROL ? `/layers/${liveId}/` : "/manifests/live");
await expectSuccess(
  "delete --purge of the damaged live database",
  "DELETE",
  "/databases/live?purge=true",
);

const damagedId = await createDatabase("shop");
await requireAdmin(node, "DELETE", "/databases/shop");
const intactId = await createDatabase("shop");
await requireAdmin(node, "DELETE", "/databases/shop");
await createDatabase("blog");
await requireAdmin(node, "DELETE", "/databases/blog");
await damageObject(IS_CONTROL ? `/layers/${damagedId}/` : `/deleted/shop/${damagedId}`);
await expectSuccess("listing of all deleted databases", "GET", "/deleted-databases");
await expectSuccess(
  "undelete of an intact database by its id",
  "POST",
  "/databases/shop/undelete",
  { id: intactId },
);
await expectSuccess("purge of the damaged deleted database", "POST", "/databases/shop/purge", {
  id: damagedId,
});
reportVerdict(failureCount > 0, `${failureCount} of 4 requests failed`);
