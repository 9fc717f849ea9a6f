// A transaction never gets the write lock if the text of its conflicting statement differs in each attempt.
// CONTROL=1 repeats one text.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { startCounterDatabase } from "../support/transaction_setup.js";

const ATTEMPT_COUNT = 8;
const { runSql, openStream } = await startCounterDatabase();
let conflictCount = 0;
for (; conflictCount < ATTEMPT_COUNT; ++conflictCount) {
  const send = openStream();
  await send("BEGIN CONCURRENT");
  await send(`SELECT value FROM counter /* trace ${IS_CONTROL ? 0 : conflictCount} */`);
  // If the transaction holds the lock, this waits for its idle timeout.
  await runSql("UPDATE counter SET value = value + 1");
  await sleep(400);
  const { code } = await send(["INSERT INTO items VALUES (NULL)", "COMMIT"]);
  if (code !== "SQLITE_BUSY_SNAPSHOT") break;
}
reportVerdict(conflictCount === ATTEMPT_COUNT, `${conflictCount} attempts ran without the lock`);
