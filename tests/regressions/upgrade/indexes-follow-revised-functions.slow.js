// Release 0.4.0 stores indexes on REGEXP and vector functions, whose results differ at format level
// 5. Lookups must find every row in a mixed cluster, after a rollback and after the upgrade, also in
// a fork and in the import of 0.4.0's export.
import { getReleasePath, reportVerdict, waitUntil, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const CALLS = [
  "vector_distance_l2(text, zeroblob(256))",
  "vector_distance_cos(vector16(text), vector16(vector1bit(text)))",
  "vector_distance_cos(text, vector(vector8(text)))",
  "hex(vector64(text))",
  "vector_extract(vector64(text))",
  "regexp('^[+-]?[0-9]', text)",
];
const BATCH_ROW_COUNT = 100;
const previousBinary = getReleasePath("0.4.0");
const cluster = await ManualCluster.start();
const failures = [];
let insertedCount = 0;

async function insertRows(node, database) {
  const start = 64 * insertedCount;
  insertedCount += BATCH_ROW_COUNT;
  await cluster.requireSql(
    node,
    database,
    `INSERT INTO item SELECT id, '[' || group_concat(printf('%d.%05d5e%d', number % 9 + 1,
       number * 7919 % 100000, number % 31 - 28)) || ']'
     FROM (SELECT value / 64 AS id, value AS number
           FROM generate_series(${start}, ${64 * insertedCount - 1})) GROUP BY id`,
  );
}

async function checkLookups(phase, node, database) {
  for (const call of CALLS) {
    const { rows } = await cluster.requireSql(
      node,
      database,
      `SELECT (SELECT count(${call}) FROM item NOT INDEXED) - count(*) FROM item
       WHERE ${call} IN (SELECT ${call} FROM item NOT INDEXED)`,
    );
    if (Number(rows[0][0][0]) !== 0) failures.push(`${phase}: ${call} misses ${rows[0]} rows`);
  }
}

async function checkDatabase(phase, node, database) {
  await checkLookups(phase, node, database);
  const { status } = await cluster.sendAdmin(node, "POST", `/databases/${database}/verify`, {});
  if (status !== 200) failures.push(`${phase}: verify gets ${status}`);
  await insertRows(node, database);
  await checkLookups(`${phase}, after a write`, node, database);
  const { rows } = await cluster.requireSql(node, database, "PRAGMA integrity_check(1)");
  if (rows[0][0][0] !== "ok") failures.push(`${phase}: ${rows[0][0][0]}`);
}

async function restartNode(node, binary) {
  await cluster.stopNode(node);
  node.binary = binary;
  await cluster.startNode(node);
}

async function readResults(node) {
  const sql = `SELECT ${CALLS} FROM item WHERE id < ${BATCH_ROW_COUNT} ORDER BY id`;
  return JSON.stringify((await cluster.requireSql(node, "shop", sql)).rows);
}

const first = await cluster.addNode("us-1", "us", { binary: previousBinary });
await cluster.requireAdmin(first, "PUT", "/databases/shop", {});
await cluster.requireSql(first, "shop", [
  "CREATE TABLE item (id INTEGER PRIMARY KEY, text TEXT)",
  ...CALLS.map((call, index) => `CREATE INDEX computed_${index} ON item (${call})`),
]);
await insertRows(first, "shop");
const previousResults = await readResults(first);
const exportResponse = await fetch(`${first.url}/admin/v1/databases/shop/export`);
const exportedFile = Buffer.from(await exportResponse.arrayBuffer());
await cluster.requireAdmin(first, "PUT", "/databases/copy", { fork_from: { database: "shop" } });

first.settings = { max_format_level: 4 };
await restartNode(first, WAKEDB);
if ((await readResults(first)) !== previousResults)
  failures.push("the results at format level 4 differ from those of 0.4.0");
await checkDatabase("level 4", first, "shop");
const second = await cluster.addNode("us-2", "us", { binary: previousBinary });
for (const node of [first, second]) await checkDatabase(`mixed, ${node.id}`, node, "shop");
await cluster.stopNode(first);
await checkDatabase("rollback", second, "shop");

await restartNode(second, WAKEDB);
first.settings = {};
await cluster.startNode(first);
for (const node of [first, second])
  await waitUntil(async () => (await cluster.readFormatLevel(node)) >= 5, 120000, "level 5");
if ((await readResults(first)) === previousResults)
  failures.push("the results at format level 5 are those of 0.4.0");
await cluster.requireAdmin(first, "POST", "/databases/imported/import", exportedFile);
for (const database of ["shop", "copy", "imported"])
  await checkDatabase(`level 5, ${database}`, first, database);
reportVerdict(failures.length > 0, failures.join("; ") || "every index matches its table");
