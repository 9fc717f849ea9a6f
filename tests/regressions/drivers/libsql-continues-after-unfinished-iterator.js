// After `break` in a loop over iterate() with a large result, `libsql` leaves its cursor open. Each
// later statement of the connection waits 10 s and gets 503, although the stream has no state.
// CONTROL=1 reads every row.
// Bug id: client-33.
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "app", [
  "CREATE TABLE documents (content)",
  "WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 20000) INSERT INTO documents SELECT hex(randomblob(500)) FROM s",
]);
const connection = new (requirePackage("libsql"))(`${owner.url}/db/app/`);
const rows = connection.prepare("SELECT content FROM documents").iterate();
for (const row of rows) if (row && !IS_CONTROL) break;
let failureCount = 0;
for (let index = 0; index < 2; index++) {
  try {
    connection.prepare("SELECT 1").get();
  } catch (error) {
    console.log(error.message);
    failureCount++;
  }
}
reportVerdict(failureCount > 0 && rows !== undefined, `${failureCount} of 2 later reads failed`);
