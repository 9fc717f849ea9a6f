// Two statements that count as writes read an outdated snapshot despite their bound: the rebuild of a temporary
// FTS5 index over a main table, and a query that contains optimize(). CONTROL=1 uses plain equivalents.
// Bug id: client-123.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE event(a)",
  "CREATE VIRTUAL TABLE note USING fts4(a)",
]);
const setup = [
  "CREATE TEMP VIEW content AS SELECT rowid AS id, a FROM event",
  "CREATE VIRTUAL TABLE temp.search USING fts5(a, content=content, content_rowid=id)",
  "BEGIN",
  "SELECT * FROM event",
];
const HINT = "/*+ max_staleness_ms=100 */";
const cases = {
  rebuild: [
    `${HINT} INSERT INTO ${IS_CONTROL ? "search(rowid, a) SELECT * FROM content" : "search(search) VALUES ('rebuild')"}`,
    "COMMIT",
    "SELECT count(*) FROM search('rebuild')",
  ],
  optimize: [
    `${HINT} SELECT count(*), (SELECT ${IS_CONTROL ? "a" : "optimize(note)"} FROM note) FROM event WHERE a = 'optimize'`,
  ],
};
const staleCases = [];
for (const [name, statements] of Object.entries(cases)) {
  const { baton } = await cluster.requireSql(node, "db", setup, { keepOpen: true });
  await cluster.requireSql(node, "db", `INSERT INTO event VALUES ('${name}')`);
  await sleep(300);
  const { rows } = await cluster.runSql(node, "db", statements, { baton });
  if (rows.at(-2)?.[0][0] === "0") staleCases.push(name);
}
reportVerdict(
  staleCases.length > 0,
  `statements that missed a commit from 300 ms earlier: [${staleCases}]`,
);
