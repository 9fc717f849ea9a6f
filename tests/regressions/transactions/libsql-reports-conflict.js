// In `transaction()` of `libsql`, the error of the driver's ROLLBACK replaces the conflict of COMMIT.
// CONTROL=1 sends BEGIN and COMMIT with exec().
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  runPipeline,
  startCluster,
} from "../support/harness.js";
import { createDatabase } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "db", { transaction_mode: "concurrent" });
await runPipeline(node, "db", "CREATE TABLE counter AS SELECT 0 AS value");
const Database = requirePackage("libsql");
const [database, otherDatabase] = [0, 1].map(() => new Database(`${node.url}/db/db/`));
function incrementCounter() {
  const [{ value }] = database.prepare("SELECT value FROM counter").all();
  database.exec(`UPDATE counter SET value = ${value + 1}`);
  otherDatabase.exec("UPDATE counter SET value = 7");
}
let message;
try {
  if (IS_CONTROL) {
    database.exec("BEGIN");
    incrementCounter();
    database.exec("COMMIT");
  } else {
    database.transaction(incrementCounter)();
  }
} catch (error) {
  message = error.message;
}
if (!message) throw new Error("expected an error of the transaction");
reportVerdict(!message.includes("conflict"), message);
