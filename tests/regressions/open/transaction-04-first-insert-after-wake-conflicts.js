// A primary's first interactive transaction gets the rowid of an unconfirmed insert, and so conflicts.
// CONTROL=1 runs another interactive transaction before that insert.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { startCounterDatabase } from "../support/transaction_setup.js";

const INSERT = "INSERT INTO items VALUES (NULL) RETURNING id";
const { node, runSql, openStream } = await startCounterDatabase();
const send = openStream();
if (IS_CONTROL) for (const sql of ["BEGIN CONCURRENT", "ROLLBACK"]) await send(sql);
let isPutHeld = false;
let hasInserted = false;
node.proxy.intercept = async ({ method, url }) => {
  if (method !== "PUT" || !url.includes("/log/")) return "pass";
  isPutHeld = true;
  await waitUntil(() => hasInserted, 60000, "the transaction has inserted");
  return "pass";
};
const otherInsert = runSql(INSERT);
await waitUntil(() => isPutHeld, 60000, "the other insert is unconfirmed");
const { rows } = await send(["BEGIN CONCURRENT", INSERT]);
hasInserted = true;
await otherInsert;
const { code } = await send("COMMIT");
reportVerdict(code === "SQLITE_BUSY_SNAPSHOT", `rowid ${rows[1]}; COMMIT: ${code ?? "OK"}`);
