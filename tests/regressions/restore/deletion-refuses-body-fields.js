// A field in the body of DELETE or verify is refused, `id` limits a deletion, and no status has an outdated token.
// Bug id: lifecycle-01.
import { requireAdmin, requireSql } from "../support/backup_store.js";
import { reportVerdict, sendAdmin, startCluster } from "../support/harness.js";

const [node] = (await startCluster()).nodes;
const { id } = await requireAdmin(node, "PUT", "/databases/shop", {});
const { token } = await requireSql(node, "shop", "CREATE TABLE item (label)");
const [listed] = (await requireAdmin(node, "GET", "/databases")).databases;
const statuses = [];
for (const request of [
  ["POST", "/databases/shop/verify", { history: false }],
  ["DELETE", "/databases/shop", { purge: true }],
  ["DELETE", `/databases/shop?id=${"1".repeat(32)}`],
  ["DELETE", `/databases/shop?id=${id}`],
])
  statuses.push((await sendAdmin(node, ...request)).status);
reportVerdict(
  statuses.join() !== "400,400,404,200" || (listed.token ?? token) !== token,
  `statuses: ${statuses}; listed token: ${listed.token}; last commit: ${token}`,
);
