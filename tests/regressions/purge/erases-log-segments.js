// After a purge has returned, no object may hold the database's rows.
// A neighbor on the same node has an unflushed commit. CONTROL=1 lets the log be trimmed before the purge.
// Bug id: known-32.
import crypto from "node:crypto";
import { listObjects, requireAdmin, requireSql } from "../support/backup_store.js";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";

const cluster = await startCluster(),
  [node] = cluster.nodes;
const marker = crypto.randomBytes(24);
const downloadBytes = async (url) => Buffer.from(await (await fetch(url)).arrayBuffer());
async function listMarkedKeys() {
  const keys = [];
  for (const { bucket, key } of await listObjects(cluster))
    if ((await downloadBytes(`${cluster.store.url}/${bucket}/${key}`)).includes(marker))
      keys.push(key);
  return keys;
}
for (const name of ["neighbor", "shop"]) {
  await requireAdmin(node, "PUT", `/databases/${name}`, {});
  await requireSql(node, name, "CREATE TABLE item (value)");
}
// Random padding keeps the pages incompressible, so the marker is stored literally.
await requireSql(
  node,
  "shop",
  Array(10).fill(
    `INSERT INTO item VALUES (unhex(hex(randomblob(1900)) || '${marker.toString("hex")}' || hex(randomblob(1900))))`,
  ),
);
if ((await listMarkedKeys()).length === 0)
  throw new Error("no object contains the marker before the purge");

const secureDelete =
  (await runPipeline(node, "shop", ["PRAGMA secure_delete = ON", "DELETE FROM item"])).errors[0]
    ?.code ?? "ok";
const isExported = (await downloadBytes(`${node.url}/admin/v1/databases/shop/export`)).includes(
  marker,
);
console.log(
  `PRAGMA secure_delete = ON: ${secureDelete}; the export contains deleted rows: ${isExported}`,
);

if (IS_CONTROL) {
  for (const name of ["neighbor", "shop"])
    await requireAdmin(node, "POST", `/databases/${name}/sleep`, {});
  await waitUntil(
    async () => !(await listMarkedKeys()).some((key) => key.includes("/log/")),
    60000,
    "the log is trimmed",
  );
}
await requireAdmin(node, "DELETE", "/databases/shop?purge=true");
const purgeTime = Date.now(),
  keys = await listMarkedKeys();
const isErased = await pollUntil(
  async () => (
    await requireSql(node, "neighbor", "SELECT 1"),
    (await listMarkedKeys()).length === 0
  ),
  90000,
  2000,
);
reportVerdict(
  keys.length > 0,
  `${keys.length} objects held the rows when the purge returned (${keys[0] ?? ""}); ${isErased ? "erased" : "still present"} after ${Math.round((Date.now() - purgeTime) / 1000)} s`,
);
