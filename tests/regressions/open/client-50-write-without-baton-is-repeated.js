// A proxy repeats a write that has no baton, as those of @libsql/client have none. Its bytes equal those of a second client's write.
// CONTROL=1 gives it a baton.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, runPipeline, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "app", "CREATE TABLE items (name)");
const { baton } = await runPipeline(owner, "app", "SELECT 1", { keepOpen: IS_CONTROL });
for (let count = 0; count < 2; ++count)
  await runPipeline(owner, "app", "INSERT INTO items VALUES (1)", { baton });
const [rows] = await runStatements(owner, "app", "SELECT * FROM items");
reportVerdict(rows.length !== 1, `the write has run ${rows.length} times`);
