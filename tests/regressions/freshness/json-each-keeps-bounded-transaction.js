// With a staleness header, filling a temporary table from json_each() loses the open transaction, although the
// statement reads nothing of the main database. CONTROL=1 inserts the same rows with VALUES.
// Bug id: client-122.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", ["CREATE TABLE item(a)", "CREATE TABLE event(a)"]);
const headers = { "wakedb-max-staleness-ms": "100" };
const setup = ["CREATE TEMP TABLE staged(a)", "BEGIN", "SELECT * FROM item"];
const { baton } = await cluster.requireSql(node, "db", setup, { keepOpen: true, headers });
await cluster.requireSql(node, "db", "INSERT INTO event VALUES (1)");
await sleep(300);
const source = IS_CONTROL ? "VALUES (1), (2)" : "SELECT value FROM json_each('[1, 2]')";
const statements = [`INSERT INTO staged ${source}`, "COMMIT", "SELECT count(*) FROM staged"];
const { status, json, rows } = await cluster.runSql(node, "db", statements, { baton, headers });
reportVerdict(String(rows[2]) !== "2", `status ${status}, ${json.message ?? `${rows[2]} rows`}`);
