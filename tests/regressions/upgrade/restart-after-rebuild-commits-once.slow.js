// After the upgrade, a request stops for a stale index during an optimistic execution that also has a conflict. Its
// second execution commits an INSERT and then times out on the write lock, and a third execution commits the INSERT
// again. CONTROL=1 rebuilds the index first.
// Bug id: sql-60.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { importWithStaleIndexes } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const CLIENT_COUNT = 3;
const buildSeries = (rowCount) =>
  `WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s LIMIT ${rowCount})`;
const cluster = await ManualCluster.start({ profile: "standard" });
const node = await cluster.addNode("a", "us");
await importWithStaleIndexes(cluster, node, "db", [
  "CREATE TABLE payment(client_id)",
  "CREATE TABLE audit(client_id)",
  "CREATE TABLE person(email TEXT COLLATE NOCASE UNIQUE, photo)",
  `${buildSeries(200)} INSERT INTO person SELECT 'user' || x, randomblob(1000) FROM s`,
  `CREATE TABLE archive AS ${buildSeries(20000)} SELECT randomblob(1000) FROM s`,
]);
await cluster.stopNode(node);
const upgraded = await cluster.addNode("b", "us");
if (IS_CONTROL) await cluster.requireSql(upgraded, "db", ["BEGIN IMMEDIATE", "COMMIT"]);

const requests = Array.from({ length: CLIENT_COUNT }, (_, clientId) =>
  cluster.runSql(upgraded, "db", [
    `INSERT INTO payment VALUES (${clientId})`,
    "SELECT rowid FROM person WHERE email = 'USER7'",
    `${buildSeries(3e6)} SELECT count(*) FROM s`,
    `INSERT INTO audit VALUES (${clientId})`,
  ]),
);
const readPayments = async () =>
  (
    await cluster.requireSql(upgraded, "db", "SELECT client_id FROM payment ORDER BY 1")
  ).rows[0].flat();
await waitUntil(
  async () => (await readPayments()).length >= CLIENT_COUNT,
  30000,
  "every payment is committed",
);
// Another client's transaction holds the write lock for longer than request_timeout (10 s).
let { baton } = await cluster.requireSql(upgraded, "db", "BEGIN IMMEDIATE", { keepOpen: true });
for (let second = 0; second < 14; second++) {
  await sleep(1000);
  ({ baton } = await cluster.requireSql(upgraded, "db", "SELECT 1", { baton, keepOpen: true }));
}
await cluster.requireSql(upgraded, "db", "COMMIT", { baton });
const statuses = (await Promise.all(requests)).map(
  ({ status, errors }) => errors.find(Boolean)?.code ?? status,
);
const payments = await readPayments();
reportVerdict(
  new Set(payments).size !== payments.length,
  `statuses: ${statuses}; payments: ${payments}; expected 0,1,2`,
);
