// A failed import reaches creation_timeout during a later import of that name. CONTROL=1 gives it another name.
// Bug id: ops-20.
import { IS_CONTROL, reportVerdict, sendAdmin, sleep, startCluster } from "../support/harness.js";
import { requireAdmin } from "../support/backup_store.js";

const [node] = (
  await startCluster({
    nodeFlags: [
      "--creation-timeout=10s",
      "--collection-step-interval=10ms",
      "--collection-pass-interval=200ms",
    ],
  })
).nodes;
await requireAdmin(node, "PUT", "/databases/source", {});
const file = Buffer.from(
  await (await fetch(`${node.url}/admin/v1/databases/source/export`)).arrayBuffer(),
);
const failed = await sendAdmin(
  node,
  "POST",
  `/databases/${IS_CONTROL ? "other" : "shop"}/import`,
  file.subarray(0, 1000),
);
if (failed.status !== 400) throw new Error(`the truncated import got ${failed.status}`);
await sleep(8000);
async function* generateBody() {
  yield file.subarray(0, 1000);
  await sleep(6000);
  yield file.subarray(1000);
}
const response = await fetch(`${node.url}/admin/v1/databases/shop/import`, {
  method: "POST",
  body: generateBody(),
  duplex: "half",
});
reportVerdict(
  response.status !== 201,
  `an import of 6 s with creation_timeout=10s got ${response.status} ${(await response.json()).message ?? ""}`,
);
