// ADD COLUMN turns a view's double-quoted string into the new column. A refusal would also pass.
// CONTROL=1 puts the string in single quotes.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, runPipeline, startCluster } from "../support/harness.js";

const literal = IS_CONTROL ? "'active'" : '"active"';
const { owner } = await createDatabase(await startCluster(), "app", [
  "CREATE TABLE account (status)",
  "INSERT INTO account VALUES ('active')",
  `CREATE VIEW active_account AS SELECT status FROM account WHERE status = ${literal}`,
]);
await runPipeline(owner, "app", "ALTER TABLE account ADD COLUMN active");
const [rows] = await runStatements(owner, "app", "SELECT * FROM active_account");
reportVerdict(rows.length !== 1, `the view has ${rows.length} rows, expected 1`);
