// Records a restore point with `db list`, and restores it after a bad migration. CONTROL=1 uses `db show`.
// Bug id: ops-17.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { requireAdmin, requireSql, runDbCommand } from "../support/backup_store.js";

const ROW_COUNT = 20;
const [node] = (await startCluster()).nodes;
await requireAdmin(node, "PUT", "/databases/shop", {});
await requireSql(node, "shop", "CREATE TABLE orders (total)");
await requireAdmin(node, "POST", "/databases/shop/sleep", {});
for (let index = 0; index < ROW_COUNT; index++)
  await requireSql(node, "shop", "INSERT INTO orders VALUES (1)");
const { stdout } = runDbCommand(node, IS_CONTROL ? ["show", "shop", "--json"] : ["list", "--json"]);
const [{ token }] = [JSON.parse(stdout)].flat();
if (!token) reportVerdict(false, "the listing has no token for an awake database");
await requireSql(node, "shop", "DROP TABLE orders");
await requireAdmin(node, "POST", "/databases/shop/restore", { token });
const rowCount = Number(
  (await requireSql(node, "shop", "SELECT count(*) FROM orders")).rows[0][0][0],
);
reportVerdict(
  rowCount !== ROW_COUNT,
  `the restore has ${rowCount} of ${ROW_COUNT} rows that were acknowledged before the token was read`,
);
