// A memory error that does not trap changes a cached page during a full-text query. Another stream must neither read nor commit it.
// The setting fault_functions provides the error.
// Bug id: known-09.
import { reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const VALUE = "A".repeat(24);
const [node] = (await startCluster({ nodeFlags: ["--fault-functions=true"] })).nodes;
await createDatabase(node, "shop");
await runWithoutErrors(node, "shop", [
  "CREATE TABLE t(a)",
  `INSERT INTO t VALUES ('${VALUE}')`,
  "CREATE VIRTUAL TABLE search USING fts5(a)",
  "INSERT INTO search VALUES ('word')",
]);
// The heap follows a stack of 1 MiB, and the first 4 MiB are always accessible.
const { rows } = await runWithoutErrors(node, "shop", [
  "SELECT length(a) FROM t",
  `SELECT fault_write(value, 0x4242424242424242)
   FROM search('word') CROSS JOIN generate_series(1 << 20, 4168576, 8)
   WHERE ~fault_read(value) = 0xbebebebebebebebe`,
  "SELECT a FROM t",
]);
if (rows[2][0][0] === VALUE) throw new Error("the memory error has missed the cached page");
await runWithoutErrors(node, "shop", "INSERT INTO t SELECT a FROM t");
const values = (await runWithoutErrors(node, "shop", "SELECT a FROM t")).rows[0].flat();
reportVerdict(`${values}` !== `${VALUE},${VALUE}`, `stored ${VALUE}, read ${values}`);
