// The conflict of a concurrent transaction lacks SQLite's message "database is locked", by which
// @mastra/libsql selects the errors that it retries. CONTROL=1 uses the locking mode, whose
// SQLITE_BUSY_SNAPSHOT has that message.
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";
import { createDatabase } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "agent", { transaction_mode: IS_CONTROL ? "locking" : "concurrent" });
const client = requirePackage("@libsql/client").createClient({ url: `${node.url}/db/agent/` });
await client.executeMultiple("CREATE TABLE run(step_count); INSERT INTO run VALUES (0)");

async function runConflictingTransaction() {
  const transaction = await client.transaction("deferred");
  const { rows } = await transaction.execute("SELECT step_count FROM run");
  await client.execute("UPDATE run SET step_count = step_count + 1");
  await transaction.execute({ sql: "UPDATE run SET step_count = ?", args: [rows[0][0] + 1] });
  await transaction.commit();
}
const error = await runConflictingTransaction().catch((caught) => caught);
if (!error?.code?.startsWith("SQLITE_BUSY")) throw new Error(`expected a conflict, got ${error}`);
const isRetried = error.code === "SQLITE_BUSY" || /database is locked/i.test(error.message);
reportVerdict(!isRetried, error.message);
