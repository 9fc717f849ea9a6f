// Streams move in both directions between 0.3.0 and this release. No URL is named while 0.3.0 runs,
// and connections that are open during the upgrade get one afterwards.
import {
  PREVIOUS_WAKEDB,
  reportVerdict,
  requirePackage,
  WAKEDB,
  waitUntil,
} from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const previous = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
const current = await cluster.addNode("b", "us");
await cluster.requireAdmin(previous, "PUT", "/databases/shop", {});
await cluster.requireSql(previous, "shop", "CREATE TABLE item(a)");
const failures = [];
function expectEqual(description, actual, expected) {
  if (`${actual}` !== `${expected}`) failures.push(`${description}: ${actual}`);
}

for (const [first, second] of [
  [previous, current],
  [current, previous],
]) {
  const runOnStream = (node, requests, { baton } = {}) =>
    cluster.runSql(node, "shop", requests, { baton, keepOpen: true });
  const opened = await runOnStream(first, [
    "PRAGMA foreign_keys = OFF",
    "REPLACE INTO item(rowid) VALUES (7)",
  ]);
  // A write moves the stream, so `second` decodes its checkpoint.
  const moved = await runOnStream(
    second,
    ["DELETE FROM item", "SELECT last_insert_rowid()", "PRAGMA foreign_keys"],
    opened,
  );
  expectEqual(`state on ${second.id}`, moved.rows.flat(2), "7,0");
  expectEqual(
    "URLs",
    [opened, moved].some(({ json }) => json.base_url),
    false,
  );
  // These streams cannot move, so `second` must forward their requests.
  for (const sql of ["BEGIN", "CREATE TEMP TABLE IF NOT EXISTS staging(a)"]) {
    const bound = await runOnStream(first, [sql, "SELECT 1"]);
    const written = await runOnStream(second, "INSERT INTO item VALUES (1)", bound);
    expectEqual(`node after ${sql}`, written.status, 200);
    const closed = await cluster.runSql(first, "shop", [], { baton: written.baton });
    expectEqual(`close after ${sql}`, closed.status, 200);
    const { rows } = await cluster.requireSql(first, "shop", "DELETE FROM item RETURNING a");
    expectEqual(`rows after ${sql}`, rows[0].length, sql === "BEGIN" ? 0 : 1);
  }
}

const url = `${current.url}/db/shop/`;
const serverless = requirePackage("@tursodatabase/serverless").connect({ url });
const libsql = new (requirePackage("libsql"))(url);
await serverless.exec("PRAGMA foreign_keys = OFF");
libsql.pragma("foreign_keys = OFF");
await cluster.stopNode(previous);
previous.binary = WAKEDB;
await cluster.startNode(previous);
await waitUntil(async () => (await cluster.readFormatLevel(current)) >= 4, 60000, "level 4");

await serverless.run("INSERT INTO item VALUES (1)");
// This Origin gets 403, so the driver drops its baton.
await Promise.allSettled([
  serverless.run("SELECT ?", [1], { requestHeaders: { Origin: "https://example.test" } }),
]);
expectEqual("serverless", (await serverless.get("PRAGMA foreign_keys")).foreign_keys, 0);
libsql.exec("INSERT INTO item VALUES (2)");
expectEqual("libsql", libsql.prepare("PRAGMA foreign_keys").raw().all(), 0);
reportVerdict(failures.length > 0, failures.join("; ") || "every stream kept its state");
