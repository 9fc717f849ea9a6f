// A BEGIN CONCURRENT directly after a COMMIT's conflict holds the write lock. CONTROL=1 sends ROLLBACK first.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { startCounterDatabase } from "../support/transaction_setup.js";

const { runSql, openStream } = await startCounterDatabase();
const send = openStream();
await send(["BEGIN CONCURRENT", "SELECT value FROM counter", "INSERT INTO items VALUES (1)"]);
await runSql("UPDATE counter SET value = 1");
if ((await send("COMMIT")).code !== "SQLITE_BUSY_SNAPSHOT") throw new Error("expected a conflict");
if (IS_CONTROL) await send("ROLLBACK");
await send(["BEGIN CONCURRENT", "INSERT INTO items VALUES (1)"]);
// If the transaction holds the lock, this waits for its idle timeout.
await runSql("UPDATE counter SET value = 2");
const { code } = await send("COMMIT");
reportVerdict(code === "STREAM_EXPIRED", `the second COMMIT: ${code ?? "OK"}`);
