// A node of 0.3.0 that starts after the format level has risen, and cannot read it, must not be ready while it reports healthy databases as CORRUPT.
// CONTROL=1 keeps the cluster at format level 3.
// Bug id: known-27.
import {
  IS_CONTROL,
  PREVIOUS_WAKEDB,
  reportVerdict,
  sendRequest,
  waitUntil,
} from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";
import { hideFormatLevel, ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const newNode = await cluster.addNode("us-1", "us", {
  settings: IS_CONTROL ? { max_format_level: 3 } : {},
});
await waitUntil(
  async () => IS_CONTROL || (await cluster.readFormatLevel(newNode)) >= 4,
  20000,
  "the format level is at least 4",
);
const names = Array.from({ length: 8 }, (_, index) => `shop${index}`);
for (const name of names) {
  await cluster.requireAdmin(newNode, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(newNode, name, "CREATE TABLE item (label)");
  await cluster.requireAdmin(newNode, "POST", `/databases/${name}/sleep`, {});
}
const oldNode = await cluster.addNode("us-2", "us", {
  binary: PREVIOUS_WAKEDB,
  intercept: hideFormatLevel,
  waitsForReadiness: false,
});
const isReady = async () => (await sendRequest(`${oldNode.url}/readyz`)).status === 200;
if (!(await pollUntil(isReady, 15000))) reportVerdict(false, "the old node does not become ready");
async function countCorrupt(node) {
  const responses = await Promise.all(
    names.map((name) => cluster.runSql(node, name, "SELECT count(*) FROM item")),
  );
  return responses.filter((response) => response.json?.code === "CORRUPT").length;
}
// The other nodes get 10 s to stop it.
const isHarmless = await pollUntil(
  async () => (await countCorrupt(oldNode)) === 0 || !(await isReady()),
  10000,
  1000,
);
reportVerdict(
  !isHarmless,
  `old node ready=${await isReady()}; CORRUPT for ${await countCorrupt(oldNode)} of 8 databases through it, and ${await countCorrupt(newNode)} through the new node`,
);
