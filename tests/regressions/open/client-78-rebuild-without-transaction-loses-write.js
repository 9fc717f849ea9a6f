// A hand-written table rebuild without a transaction loses a row that another client inserts between its copy and its
// DROP TABLE, as on a local file. CONTROL=1 inserts the row before the copy.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, runRequests, runWithoutErrors } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "shop");
const writes = ["INSERT INTO new_t SELECT * FROM t", "INSERT INTO t VALUES (1)"];
if (IS_CONTROL) writes.reverse();
for (const sql of ["CREATE TABLE t(x)", "CREATE TABLE new_t(x NOT NULL)", ...writes])
  await runWithoutErrors(node, "shop", sql);
if (!(await runRequests(node, "shop", "DROP TABLE t")).errors.some(Boolean))
  await runWithoutErrors(node, "shop", "ALTER TABLE new_t RENAME TO t");
const { rows } = await runWithoutErrors(node, "shop", "SELECT * FROM t");
reportVerdict(rows[0].length !== 1, `${rows[0].length} of 1 acknowledged rows remain`);
