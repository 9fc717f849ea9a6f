// An unread cursor of libsql in a write transaction blocks all writers beyond idle_transaction_timeout. After that
// timeout, the driver must report an error instead of a partial result, and must not commit. CONTROL=1 reads all rows.
// Bug id: client-46.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  runPipeline,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const ROW_COUNT = 60000;
const { owner } = await createDatabase(await startCluster(), "shop", [
  "CREATE TABLE orders (author)",
  `CREATE TABLE items AS WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < ${ROW_COUNT})
   SELECT id, hex(randomblob(200)) AS payload FROM ids`,
]);
const connection = new (requirePackage("libsql"))(`${owner.url}/db/shop/`);
connection.exec("BEGIN");
connection.exec("INSERT INTO orders VALUES ('reader')");
const rows = connection.prepare("SELECT * FROM items").iterate();
let rowCount = 0;
const readRows = (maxCount) => {
  while (rowCount < maxCount && !rows.next().done) rowCount++;
};
const describeOutcome = (operation) => {
  try {
    operation();
    return "ok";
  } catch (error) {
    return error.message;
  }
};
readRows(IS_CONTROL ? ROW_COUNT : 1);
const startTime = Date.now();
await waitUntil(
  async () =>
    (await runPipeline(owner, "shop", "INSERT INTO orders VALUES ('other')")).status === 200,
  120000,
  "another client writes",
);
const writeMs = Date.now() - startTime;
const readOutcome = describeOutcome(() => readRows(Infinity));
const commitOutcome = describeOutcome(() => connection.exec("COMMIT"));
const [authors] = await runStatements(owner, "shop", ["SELECT author FROM orders"]);
reportVerdict(
  writeMs > 20000 ||
    (readOutcome === "ok" && rowCount < ROW_COUNT) ||
    commitOutcome === "ok" ||
    `${authors}` !== "other",
  `another client wrote after ${writeMs} ms; stored: ${authors}; after ${rowCount} rows: ${readOutcome}; COMMIT: ${commitOutcome}`,
);
