// An insert after ROLLBACK TO releases the reserved rowids of the undone rows, which COMMIT needs again.
// CONTROL=1 releases the savepoint instead.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, requireSql, Stream } from "../support/txn_streams.js";

const INSERT = "INSERT INTO item (name) VALUES ('lamp')";
const [node] = (await startCluster({ nodeFlags: ["--idle-transaction-timeout=1m"] })).nodes;
await createDatabase(node, "shop");
await requireSql(node, "shop", "CREATE TABLE item (id INTEGER PRIMARY KEY AUTOINCREMENT, name)");

const stream = new Stream(node, "shop");
const savepointEnd = IS_CONTROL ? "RELEASE attempt" : "ROLLBACK TO attempt";
for (const sql of ["BEGIN CONCURRENT", "SAVEPOINT attempt", INSERT, INSERT, savepointEnd, INSERT])
  await stream.requireRequests(sql);
await requireSql(node, "shop", INSERT);
const [error] = (await stream.sendRequests("COMMIT")).errors;
reportVerdict(error !== undefined, `COMMIT has the error ${error?.code ?? "none"}`);
