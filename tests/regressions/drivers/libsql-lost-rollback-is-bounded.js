// The ROLLBACK of a `libsql` transaction reaches no node, so later writes are acknowledged inside
// that transaction, and keep it from timing out. The node must end that, and log it.
// Bug id: driver-01.
import fs from "node:fs";

import { createDatabase } from "../support/client_helpers.js";
import { reportVerdict, requirePackage, sleep, startCluster } from "../support/harness.js";
import { startRequestDropper } from "../support/request_dropper.js";

const WRITE_COUNT = 15;
const cluster = await startCluster({ nodeFlags: ["--max-libsql-pause-time=1s"] });
const { owner } = await createDatabase(cluster, "app", ["CREATE TABLE items (name)"]);
const proxy = await startRequestDropper(owner, "ROLLBACK");
const connection = new (requirePackage("libsql"))(`${proxy.url}/db/app/`);
let acknowledgedCount = 0;
let errorMessage;
try {
  connection.transaction(() => {
    for (let index = 0; index < 5; index++) connection.exec("INSERT INTO items VALUES ('old')");
    throw new Error("the application abandons its transaction");
  })();
} catch {
  // The connection error of the ROLLBACK.
}
while (!errorMessage && acknowledgedCount < WRITE_COUNT) {
  await sleep(300);
  try {
    connection.exec("INSERT INTO items VALUES ('later')");
    acknowledgedCount++;
  } catch (error) {
    errorMessage = error.message;
  }
}
const isLogged = fs
  .readFileSync(owner.log, "utf8")
  .includes("libsql_transaction_lost database=app");
reportVerdict(
  !errorMessage?.includes("max_libsql_pause_time") || !isLogged,
  `${acknowledgedCount} writes were acknowledged before: ${errorMessage}; isLogged=${isLogged}`,
);
