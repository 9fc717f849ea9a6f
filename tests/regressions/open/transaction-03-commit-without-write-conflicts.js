// A concurrent transaction without a write conflicts if a statement follows COMMIT in its request. CONTROL=1 omits it.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { startCounterDatabase } from "../support/transaction_setup.js";

const { runSql, openStream } = await startCounterDatabase();
const send = openStream();
await send(["BEGIN CONCURRENT", "SELECT value FROM counter"]);
await runSql("UPDATE counter SET value = 1");
const { code } = await send(IS_CONTROL ? "COMMIT" : ["COMMIT", "SELECT 2"]);
reportVerdict(code === "SQLITE_BUSY_SNAPSHOT", `COMMIT: ${code ?? "OK"}`);
