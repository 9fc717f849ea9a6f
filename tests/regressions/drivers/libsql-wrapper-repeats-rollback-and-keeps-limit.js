// With @wakedb/libsql, no statement may run inside a transaction whose ROLLBACK has reached no node, and "LIMIT a, b" must
// give the rows that a local file gives. STOCK_DRIVER=1 uses `libsql`, which fails.
// Bug id: driver-01, client-605.
import assert from "node:assert/strict";

import { createDatabase, runStatements } from "../support/client_helpers.js";
import { reportVerdict, requirePackage, startCluster } from "../support/harness.js";
import { startRequestDropper } from "../support/request_dropper.js";

const Database = requirePackage(process.env.STOCK_DRIVER ? "libsql" : "@wakedb/libsql");
const { owner } = await createDatabase(await startCluster(), "app", "CREATE TABLE items (name)");
const selectNames = async () =>
  (await runStatements(owner, "app", "SELECT name FROM items"))[0].join();

const rollbacks = [
  (connection) => connection.exec("/* ; */ ROLLBACK TRANSACTION;"),
  (connection) => connection.prepare("ROLLBACK").run(),
];
for (const rollBack of rollbacks) {
  for (const hasWritten of [true, false]) {
    await runStatements(owner, "app", "DELETE FROM items");
    const proxy = await startRequestDropper(owner, "ROLLBACK");
    const connection = new Database(`${proxy.url}/db/app/`);
    connection.exec("PRAGMA foreign_keys = OFF");
    const select = connection.prepare("SELECT name FROM items");
    connection.exec("BEGIN");
    if (hasWritten) connection.exec("INSERT INTO items VALUES ('abandoned')");
    select.all();
    assert.throws(() => rollBack(connection));
    if (hasWritten) connection.exec("INSERT INTO items VALUES ('later')");
    else await runStatements(owner, "app", "INSERT INTO items VALUES ('later')");
    assert.deepEqual(select.all(), [{ name: "later" }]);
    assert.equal(await selectNames(), "later");
    assert.equal(connection.inTransaction, false);
    assert.deepEqual(connection.pragma("foreign_keys"), [{ foreign_keys: 0 }]);
  }
}

const connections = [
  new (requirePackage("libsql"))(":memory:"),
  new Database(`${owner.url}/db/app/`),
];
for (const connection of connections) {
  connection.exec(`CREATE TABLE numbers (n);
    INSERT INTO numbers VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9);
    DELETE FROM numbers WHERE n IN (SELECT n FROM numbers ORDER BY n DESC LIMIT 7, -1);
    CREATE VIEW page AS SELECT n FROM numbers limit 1,4 -- LIMIT 1, 2`);
}
for (const [sql, ...args] of [
  ["SELECT n FROM page"],
  ["SELECT n, 'LIMIT 1, 2' FROM numbers WHERE n > ? LIMIT ?, ?", 3, 0, 5],
  ["SELECT n FROM numbers LIMIT ?2 -- offset\n, ?1", 3, 1],
  ["SELECT n FROM numbers LIMIT max(1, ?), (SELECT n FROM numbers LIMIT ?, 1)", 2, 0],
  ["SELECT (SELECT n FROM numbers LIMIT 1), 2"],
  ["INSERT INTO numbers SELECT n + 10 FROM numbers LIMIT 3, 1 RETURNING n, n"],
]) {
  const [expected, actual] = connections.map((connection) =>
    connection.prepare(sql).raw().all(args),
  );
  assert.deepEqual(actual, expected, sql);
}
reportVerdict(false, "every result is as expected");
