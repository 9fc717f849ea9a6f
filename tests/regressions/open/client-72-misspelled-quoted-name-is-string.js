// A misspelled column name in double quotes is a string instead of an error. CONTROL=1 uses backticks.
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, runPipeline, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "app", [
  "CREATE TABLE account (full_name)",
  "INSERT INTO account VALUES ('Ann')",
]);
const name = IS_CONTROL ? "`ful_name`" : '"ful_name"';
const { status, errors, rows } = await runPipeline(owner, "app", `SELECT ${name} FROM account`);
if (status !== 200) throw new Error(`the query got ${status}`);
reportVerdict(errors[0] === undefined, errors[0]?.message ?? `the query returned ${rows[0]}`);
