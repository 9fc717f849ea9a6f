// acosh() returns a number for some negative arguments instead of NULL. CONTROL=1 stops at -1000.
// Bug id: sql-101.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
const { rows } = await cluster.requireSql(
  node,
  "db",
  `WITH RECURSIVE counter(n) AS (SELECT -1 UNION ALL SELECT n - 1 FROM counter LIMIT ${IS_CONTROL ? 1000 : 100000})
   SELECT count(*), max(n), quote(acosh(n)) FROM counter WHERE acosh(n) IS NOT NULL`,
);
const [count, argument, value] = rows[0][0];
reportVerdict(Number(count) > 0, `${count} results are not NULL; acosh(${argument}) = ${value}`);
