// Each of these `libsql` calls closes the stream while its transaction is open. The call must fail,
// and no later statement of that transaction may autocommit.
// Bug id: client-26.
import assert from "node:assert/strict";

import { createDatabase, runStatements } from "../support/client_helpers.js";
import { reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "app", [
  "CREATE TABLE parents (id INTEGER PRIMARY KEY)",
  "CREATE TABLE children (parent_id REFERENCES parents DEFERRABLE INITIALLY DEFERRED)",
]);
const connection = new (requirePackage("libsql"))(`${owner.url}/db/app/`);
const insertParent = () => connection.exec("INSERT INTO parents VALUES (NULL)");
const countParents = async () =>
  Number((await runStatements(owner, "app", ["SELECT count(*) FROM parents"]))[0][0][0]);

try {
  for (const [sql, expectedError] of [
    ["RELEASE s", /closes its stream/],
    ["ROLLBACK TO s", /closes its stream/],
    ["ROLLBACK TRANSACTION TO s", /closes its stream/],
    ["RELEASE unknown", /no such savepoint/],
    ["COMMIT", /FOREIGN KEY/],
  ]) {
    const statement = connection.prepare(sql);
    connection.exec("BEGIN; INSERT INTO children VALUES (1); SAVEPOINT s");
    assert.throws(() => statement.run(), expectedError, sql);
    assert.throws(insertParent, /send ROLLBACK/, sql);
    connection.exec("ROLLBACK");
    assert.equal(await countParents(), 0, sql);
  }
  // The driver does not know that SAVEPOINT begins a transaction.
  assert.throws(
    () => connection.exec("SELECT 1; SAVEPOINT s; INSERT INTO parents VALUES (NULL)"),
    /closes its stream/,
  );
  assert.throws(() => connection.exec("BEGIN; SELECT * FROM unknown; COMMIT"), /no such table/);
  connection.exec("SAVEPOINT s; INSERT INTO parents VALUES (NULL); RELEASE s");
  assert.equal(await countParents(), 1);
} catch (error) {
  if (!(error instanceof assert.AssertionError)) throw error;
  reportVerdict(true, error.message);
}
reportVerdict(false, "no transaction was split");
