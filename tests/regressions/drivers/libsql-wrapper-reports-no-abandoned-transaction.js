// After a ROLLBACK that has reached no node, @wakedb/libsql ends that transaction before the next statement. So
// `inTransaction` must be false, or a function that joins an open transaction autocommits. CONTROL=1 loses no request.
// Bug id: client-624.
import assert from "node:assert/strict";

import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";
import { startRequestDropper } from "../support/request_dropper.js";

const Database = requirePackage("@wakedb/libsql");
const { owner } = await createDatabase(await startCluster(), "app", "CREATE TABLE items (name)");
const proxy = await startRequestDropper(owner, IS_CONTROL ? undefined : "ROLLBACK");
const connection = new Database(`${proxy.url}/db/app/`);
assert.ok(connection instanceof Database);

const runAtomically = (body) =>
  connection.inTransaction ? body() : connection.transaction(body)();
for (const name of ["first", "second"]) {
  const insertAndFail = () => {
    connection.prepare("INSERT INTO items VALUES (?)").run(name);
    throw new Error("the application aborts its transaction");
  };
  assert.throws(() => runAtomically(() => runAtomically(insertAndFail)));
}
const [rows] = await runStatements(owner, "app", "SELECT name FROM items");
reportVerdict(rows.length > 0, `failed transactions have committed ${rows.length} rows`);
