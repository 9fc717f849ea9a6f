// A token whose iat is ahead of the node disables Wakedb-Max-Staleness-Ms after a failed COMMIT. CONTROL=1 uses a past iat.
// Bug id: core-60.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ usesAuthentication: true });
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
const READ = "SELECT count(*) FROM event";
await cluster.requireSql(node, "db", "CREATE TABLE event(a)");
const setup = [
  "CREATE TEMP TABLE staged(id INTEGER PRIMARY KEY, parent REFERENCES staged DEFERRABLE INITIALLY DEFERRED)",
  "BEGIN",
  READ,
];
const first = await cluster.requireSql(node, "db", setup, { keepOpen: true });
const { baton } = await cluster.requireSql(node, "db", "INSERT INTO staged VALUES (1, 2)", {
  baton: first.baton,
  keepOpen: true,
});
await cluster.requireSql(node, "db", "INSERT INTO event VALUES (1)");
await sleep(1000);
const headers = { "wakedb-max-staleness-ms": "100" };
const { status, rows } = await cluster.runSql(node, "db", ["COMMIT", READ], {
  baton,
  headers,
  authToken: cluster.signToken({
    id: "db",
    iat: Math.floor(Date.now() / 1000) + (IS_CONTROL ? 0 : 2),
  }),
});
reportVerdict(String(rows.at(-2)) === "0", `status ${status}, count ${rows.at(-2)}`);
