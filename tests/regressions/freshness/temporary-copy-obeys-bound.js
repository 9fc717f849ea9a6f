// In an open transaction, CREATE TEMP TABLE AS SELECT copies a snapshot that is older than its
// max_staleness_ms. CONTROL=1 opens no transaction.
// Bug id: sql-116.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", "CREATE TABLE event(a)");
const { baton } = await cluster.requireSql(
  node,
  "db",
  [IS_CONTROL ? "SELECT 1" : "BEGIN", "SELECT * FROM event"],
  { keepOpen: true },
);
await cluster.requireSql(node, "db", "INSERT INTO event VALUES (1)");
await sleep(300);
const { status, rows, errors, text } = await cluster.runSql(
  node,
  "db",
  [
    "/*+ max_staleness_ms=100 */ CREATE TEMP TABLE copy AS SELECT * FROM event",
    "SELECT count(*) FROM copy",
  ],
  { baton },
);
const isRefused = text.includes("older than max_staleness_ms=100");
if (!isRefused && (status !== 200 || errors.some(Boolean)))
  throw new Error(`unexpected response: ${text}`);
reportVerdict(
  !isRefused && String(rows[1]) !== "1",
  isRefused ? "the old snapshot was refused" : `the copy has ${rows[1]} of 1 rows`,
);
