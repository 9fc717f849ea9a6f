// @wakedb/serverless must know that a COMMIT has ended its transaction if a proxy removes the response's last step, and must
// not take a failed statement that only contains the word BEGIN for the start of one. CONTROL=1 omits both triggers.
// Bug id: client-622, client-623.
import assert from "node:assert/strict";

import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { startRewritingProxy } from "../support/rewriting_proxy.js";

const { connect } = await import("@wakedb/serverless");
const { owner } = await createDatabase(await startCluster(), "app", "CREATE TABLE items (name)");
const proxy = await startRewritingProxy(owner);
const connection = connect({ url: `${proxy.url}/db/app/` });
const failures = [];

await connection.run("BEGIN");
// The baton, step_begin and step_end remain.
if (!IS_CONTROL) proxy.rewriteResponse = (body) => `${body.split("\n", 3).join("\n")}\n`;
await connection.run("COMMIT");
proxy.rewriteResponse = (body) => body;
await assert.rejects(connection.batch(["INSERT INTO items VALUES (1)", "SELECT missing"], "write"));
const [rows] = await runStatements(owner, "app", "SELECT name FROM items");
if (rows.length > 0) failures.push("a failed batch has committed its first statement");

const isQueueRejected = async (sql) => {
  const [failed, queued] = await Promise.allSettled([
    connection.exec(sql),
    connection.get("SELECT 1"),
  ]);
  assert.equal(failed.status, "rejected");
  return queued.status === "rejected";
};
for (const sql of [
  "SELECT missing, 'let us begin'",
  "SELECT missing, 'it''s; BEGIN', \"; BEGIN\", [; BEGIN], `; BEGIN` /* ; BEGIN */ -- ; BEGIN",
  "SELECT begin, savepoint FROM items",
  "CREATE TRIGGER audit AFTER INSERT ON missing BEGIN SELECT 1; END",
]) {
  if (await isQueueRejected(IS_CONTROL ? "SELECT missing" : sql))
    failures.push(`an independent statement was rejected behind ${sql}`);
}
for (const sql of ["/* ' */ begin misspelled", "SELECT missing, '--'; -- '\nSAVEPOINT first"]) {
  if (!(await isQueueRejected(sql))) failures.push(`a statement has run behind ${sql}`);
}
reportVerdict(failures.length > 0, failures.join("; ") || "each transaction state is correct");
