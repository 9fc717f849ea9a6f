// prepare() between BEGIN and the transaction's first statement, a write, makes that write fail after another commit.
// CONTROL=1 executes the write without prepare(), so the driver sends no describe request.
// Bug id: sql-05.
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const Database = requirePackage("libsql");
const [node] = (await startCluster()).nodes;
await createDatabase(node, "events");
await runWithoutErrors(node, "events", "CREATE TABLE events(name)");
const [connection, otherConnection] = [0, 1].map(() => new Database(`${node.url}/db/events/`));

const INSERT = "INSERT INTO events VALUES ('first')";
try {
  connection.transaction(() => {
    const statement = IS_CONTROL
      ? { run: () => connection.exec(INSERT) }
      : connection.prepare(INSERT);
    otherConnection.exec("INSERT INTO events VALUES ('second')");
    statement.run();
  })();
} catch (error) {
  if (!/BUSY|locked/.test(`${error.code} ${error.message}`)) throw error;
  reportVerdict(true, `a transaction whose first statement is a write failed: ${error.message}`);
}
reportVerdict(false, "the transaction committed");
