// A token that is created after `wakedb backup restore` has returned must open the restored database.
// CONTROL=1 waits 2.5 s before it creates the token.
import { execFileSync } from "node:child_process";

import {
  IS_CONTROL,
  reportVerdict,
  sendRequest,
  sleep,
  waitUntil,
  WAKEDB,
} from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const RESTORE_COUNT = 6;

const cluster = await ManualCluster.start({
  usesAuthentication: true,
  settings: { backup_store: "s3://bucket-backup", backup_region: "us" },
});
await sendRequest(`${cluster.storeUrl}/bucket-backup`, { method: "PUT" });
const node = await cluster.addNode("us-1", "us");
const runCli = (...parameters) =>
  execFileSync(WAKEDB, parameters, {
    env: { WAKEDB_URL: node.url, WAKEDB_TOKEN: cluster.rootToken },
    encoding: "utf8",
  }).trim();
await waitUntil(async () => (await cluster.readFormatLevel(node)) >= 4, 30000, "format level 4");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
const { token: commitToken } = await cluster.requireSql(node, "shop", [
  "CREATE TABLE orders(total)",
]);
await waitUntil(
  async () =>
    (await cluster.requireAdmin(node, "GET", "/databases/shop")).backup_status.token ===
    commitToken,
  60000,
  "the backup has the commit",
);

const issuedTokens = [];
for (let index = 0; index < RESTORE_COUNT; ++index) {
  const name = `shop-restored-${index}`;
  runCli("backup", "restore", "shop", "--new-name", name);
  if (IS_CONTROL) await sleep(2500);
  issuedTokens.push([
    name,
    runCli(
      "token",
      "create",
      "--private-key-file",
      `${cluster.keyDirectory}/jwt-private.pem`,
      "--database",
      name,
    ),
  ]);
  await sleep(170);
}
// The refusal does not end with time.
await sleep(3000);
let refusedCount = 0;
for (const [name, authToken] of issuedTokens) {
  const response = await cluster.runSql(node, name, "SELECT count(*) FROM orders", { authToken });
  if (response.status === 401) (console.log(`${name}: 401 ${response.text}`), ++refusedCount);
  else if (response.status !== 200) throw new Error(`${name}: ${response.status} ${response.text}`);
}
reportVerdict(
  refusedCount > 0,
  `${refusedCount} of ${RESTORE_COUNT} tokens that were created after the restore got 401`,
);
