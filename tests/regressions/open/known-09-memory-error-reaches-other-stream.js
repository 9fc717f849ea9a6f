// A memory error outside FTS and R*Tree that does not trap changes a cached page of a pooled connection, and another
// stream reads it. The setting fault_functions provides the error. CONTROL=1 only reads the memory.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const VALUE = "A".repeat(24);
const [node] = (await startCluster({ nodeFlags: ["--fault-functions=true"] })).nodes;
await createDatabase(node, "shop");
await runWithoutErrors(node, "shop", ["CREATE TABLE t(a)", `INSERT INTO t VALUES ('${VALUE}')`]);
// The heap follows a stack of 1 MiB, and the first 4 MiB are always accessible.
await runWithoutErrors(node, "shop", [
  "SELECT length(a) FROM t",
  `WITH RECURSIVE s(address) AS (SELECT 1 << 20 UNION ALL SELECT address + 8 FROM s LIMIT 390000)
   SELECT ${IS_CONTROL ? "address" : "fault_write(address, 0x4242424242424242)"} FROM s
   WHERE ~fault_read(address) = 0xbebebebebebebebe`,
]);
const value = (await runWithoutErrors(node, "shop", "SELECT a FROM t")).rows[0][0][0];
reportVerdict(value !== VALUE, `stored ${VALUE}, read ${value}`);
