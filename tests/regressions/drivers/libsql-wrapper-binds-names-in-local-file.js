// libsql passes the SQL of a local database unchanged, and binds an object by its names. @wakedb/libsql must keep them in a
// statement with "LIMIT a, b". STOCK_DRIVER=1 uses `libsql`, which passes.
// Bug id: client-625.
import { reportVerdict, requirePackage } from "../support/harness.js";

const Database = requirePackage(process.env.STOCK_DRIVER ? "libsql" : "@wakedb/libsql");
const connection = new Database(":memory:");
connection.exec("CREATE TABLE numbers (n); INSERT INTO numbers VALUES (1), (2), (3), (4), (5)");
const rows = connection
  .prepare("SELECT n FROM numbers WHERE n > :minimum LIMIT 1, 2")
  .pluck()
  .all({ minimum: 1 });
reportVerdict(rows.join() !== "3,4", `the rows are [${rows}]`);
