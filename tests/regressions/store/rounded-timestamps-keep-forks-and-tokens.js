// The store rounds LastModified up to a second, as Amazon S3 does. A fork at a timestamp must have the writes before it, and a
// token that is issued after a revocation must be accepted. CONTROL=1 rounds down.
// Bug id: core-170.
import { IS_CONTROL, reportVerdict, sendRequest, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  usesAuthentication: true,
  timestampRounding: IS_CONTROL ? "down" : "up",
});
const node = await cluster.addNode("us-1", "us");
const listing = await sendRequest(`${cluster.storeUrl}/bucket-us?list-type=2`);
if (/<LastModified>[^<]*\.(?!000Z)/.test(listing.text)) throw new Error("the store does not round");

await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
const earlierToken = cluster.signToken({ id: "shop" });
await cluster.requireSql(node, "shop", "CREATE TABLE item (label)");
// A timestamp has whole milliseconds.
await sleep(2);
const timestamp = new Date().toISOString();
await cluster.requireAdmin(node, "PUT", "/databases/copy", {
  fork_from: { database: "shop", timestamp },
});
const readItems = async (name, options) =>
  (await cluster.runSql(node, name, "SELECT * FROM item", options)).status;
const { rows } = await cluster.requireSql(node, "copy", "SELECT count(*) FROM sqlite_schema");

await cluster.requireAdmin(node, "POST", "/databases/shop/revoke-tokens", {});
const laterStatus = await readItems("shop", { authToken: cluster.signToken({ id: "shop" }) });
const earlierStatus = await readItems("shop", { authToken: earlierToken });
reportVerdict(
  rows[0][0][0] !== "1" || laterStatus !== 200 || earlierStatus !== 401,
  `the fork has ${rows[0][0][0]} of 1 tables; the later token got ${laterStatus}, and the earlier one ${earlierStatus}`,
);
