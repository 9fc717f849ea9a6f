// One of the faults of SQLite 3.53.4 that no patch corrects: a correlated subquery in FROM loses the collation of a column that comes
// from another subquery. CONTROL=1 reads that column from its table.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "shop");
const { rows } = await runWithoutErrors(node, "shop", [
  "CREATE TABLE brand(name TEXT COLLATE NOCASE)",
  "INSERT INTO brand VALUES ('acme')",
  `SELECT count(*) FROM ${IS_CONTROL ? "brand" : "(SELECT name FROM brand)"}
   WHERE EXISTS (SELECT 1 FROM (SELECT name AS copy) WHERE copy = 'ACME')`,
]);
reportVerdict(rows[2][0][0] !== "1", `${rows[2][0][0]} of 1 rows match`);
