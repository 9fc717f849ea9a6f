// With `libsql`, prepare("ROLLBACK").run() fails if it is the first request after the transaction was
// lost. Every later statement of the connection then gets STREAM_EXPIRED.
// Bug id: client-20.
import { createDatabase } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sleep,
  startCluster,
} from "../support/harness.js";

const cluster = await startCluster({ nodeFlags: ["--idle-transaction-timeout=500ms"] });
const { owner } = await createDatabase(cluster, "shop", ["CREATE TABLE orders (id)"]);
const connection = new (requirePackage("libsql"))(`${owner.url}/db/shop/`);
connection.prepare("BEGIN").run();
connection.prepare("INSERT INTO orders VALUES (1)").run();
await sleep(2500);

const failedStatements = [];
for (const sql of ["ROLLBACK", "INSERT INTO orders VALUES (2)", "BEGIN"]) {
  try {
    if (IS_CONTROL) connection.exec(sql);
    else connection.prepare(sql).run();
  } catch (error) {
    console.log(`${sql}: ${error.message}`);
    failedStatements.push(sql);
  }
}
reportVerdict(
  failedStatements.length > 0,
  `failed statements: ${JSON.stringify(failedStatements)}`,
);
