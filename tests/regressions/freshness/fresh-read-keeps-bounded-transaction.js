// G8, F7: a bounded read that cannot use the old snapshot, because it follows the transaction's write or its end,
// makes the whole request fail with 400 and rolls the transaction back. CONTROL=1 omits the unrelated commit.
// Bug id: sql-113.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const READ = "/*+ max_staleness_ms=100 */ SELECT count(*) FROM event";
const WRITE = "INSERT INTO item VALUES (1)";
const REQUESTS = {
  write: [WRITE, READ, "COMMIT"],
  release: [WRITE, "RELEASE s", READ],
  sequence: [{ type: "sequence", sql: `${WRITE}; COMMIT` }, READ],
};
const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", ["CREATE TABLE item(a)", "CREATE TABLE event(a)"]);
const failures = [];
for (const [name, requests] of Object.entries(REQUESTS)) {
  const { baton } = await cluster.requireSql(node, "db", ["SAVEPOINT s", "SELECT * FROM item"], {
    keepOpen: true,
  });
  if (!IS_CONTROL) await cluster.requireSql(node, "db", "INSERT INTO event VALUES (1)");
  await sleep(300);
  const expected = String((await cluster.requireSql(node, "db", READ)).rows[0]);
  const { status, rows, errors } = await cluster.runSql(node, "db", requests, { baton });
  if (String(rows[requests.indexOf(READ)]) !== expected || errors.some(Boolean))
    failures.push(`${name}: ${status}`);
}
// These statements leave the transaction on its old snapshot.
for (const statement of [
  "INSERT INTO missing VALUES (1)",
  "INSERT INTO item VALUES (1)", // Fails, because the result of the first read has changed.
  "CREATE TEMP TABLE copy(a)",
  "RELEASE missing",
]) {
  const { baton } = await cluster.requireSql(node, "db", ["BEGIN", READ], { keepOpen: true });
  await cluster.requireSql(node, "db", "INSERT INTO event VALUES (1)");
  await sleep(300);
  const { text } = await cluster.runSql(node, "db", [statement, READ], { baton });
  if (!text.includes("older than max_staleness_ms=100")) failures.push(`${statement}: ${text}`);
}
reportVerdict(failures.length > 0, failures.join("; ") || "3 requests returned the current count");
