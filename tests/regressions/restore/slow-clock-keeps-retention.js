// A commit that was replaced seconds ago must be restorable, although the primary's wall clock is 11 minutes behind
// and retention_period is 10 minutes. CONTROL=1 gives the primary the right time.
// Bug id: known-21.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { buildPreloadLauncher } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: { retention_period: "10m" },
});
const otherNode = await cluster.addNode("eu-1", "eu");
const primary = await cluster
  .addNode("us-1", "us", {
    binary: buildPreloadLauncher({ WALL_CLOCK_OFFSET_MS: IS_CONTROL ? 0 : -11 * 60000 }),
  })
  .catch((error) =>
    /clock/i.test(error.message)
      ? reportVerdict(false, "the node refuses to start with that clock")
      : Promise.reject(error),
  );
await waitUntil(
  async () => (await cluster.readFormatLevel(primary)) >= 2,
  20000,
  "the format level is at least 2",
);
await cluster.requireAdmin(primary, "PUT", "/databases/shop", {});
const { token } = await cluster.requireSql(primary, "shop", [
  "CREATE TABLE item (label)",
  "INSERT INTO item VALUES ('kept')",
]);
await cluster.requireSql(primary, "shop", "DELETE FROM item");
await cluster.requireAdmin(primary, "POST", "/databases/shop/sleep", {});
const fork = await cluster.sendAdmin(otherNode, "PUT", "/databases/restored", {
  fork_from: { database: "shop", token },
});
await cluster.requireAdmin(primary, "DELETE", "/databases/shop");
const undeletion = await cluster.sendAdmin(otherNode, "POST", "/databases/shop/undelete", {});
reportVerdict(
  fork.status !== 201 || undeletion.status !== 201,
  `fork: ${fork.status} ${fork.json?.message ?? ""}; undelete: ${undeletion.status} ${undeletion.json?.message ?? ""}`,
);
