// Records a restore point with `db show` after the owner has crashed. CONTROL=1 omits the crash.
// Bug id: ops-19.
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";
import { requireAdmin, requireSql, runDbCommand } from "../support/backup_store.js";

const ROW_COUNT = 20;
const { nodes } = await startCluster({ nodesPerRegion: 2 });
await requireAdmin(nodes[0], "PUT", "/databases/shop", {});
await requireSql(nodes[0], "shop", "CREATE TABLE orders (total)");
await requireAdmin(nodes[0], "POST", "/databases/shop/sleep", {});
for (let index = 0; index < ROW_COUNT; index++)
  await requireSql(nodes[0], "shop", "INSERT INTO orders VALUES (1)");
const { owner } = await requireAdmin(nodes[0], "GET", "/databases/shop");
const survivor = nodes.find((node) => node.id !== owner);
if (!IS_CONTROL) process.kill(nodes.find((node) => node.id === owner).pid, "SIGKILL");
await sleep(5000);
const { status, stdout } = runDbCommand(survivor, ["show", "shop", "--json"]);
if (status === 75) reportVerdict(false, "the status was refused with a retryable error");
const { token } = JSON.parse(stdout);
if (!token) reportVerdict(false, "the status has no token");
await requireSql(survivor, "shop", "DROP TABLE orders");
await requireAdmin(survivor, "POST", "/databases/shop/restore", { token });
const rowCount = Number(
  (await requireSql(survivor, "shop", "SELECT count(*) FROM orders")).rows[0][0][0],
);
reportVerdict(
  rowCount !== ROW_COUNT,
  `the restore has ${rowCount} of ${ROW_COUNT} rows that were acknowledged before the token was read`,
);
