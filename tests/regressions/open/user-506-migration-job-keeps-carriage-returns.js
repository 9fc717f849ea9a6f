// `wakedb job migrate` stores the CRs of a CRLF file in multi-line strings.
// CONTROL=1 applies the same file with `wakedb shell --migration`.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";
import { runCommand, runMigrationJob } from "../support/user_cli.js";

const SCRIPT = [
  "INSERT INTO template VALUES (2, 'added');",
  "UPDATE template SET body = 'changed' WHERE body = 'first line",
  "second line';",
  "",
].join("\r\n");
const [node] = (await startCluster()).nodes;
await createDatabase(node, "tenant-1");
await runWithoutErrors(node, "tenant-1", [
  "CREATE TABLE template(id INTEGER PRIMARY KEY, body TEXT)",
  "INSERT INTO template VALUES (1, 'first line\nsecond line')",
]);
const { exitCode } = IS_CONTROL
  ? runCommand(node, ["shell", "tenant-1", "--migration"], SCRIPT)
  : runMigrationJob(node, "templates", SCRIPT, "tenant-");
const { rows } = await runWithoutErrors(node, "tenant-1", "SELECT body FROM template ORDER BY id");
reportVerdict(
  exitCode === 0 && rows[0][0][0] !== "changed",
  `exit code ${exitCode}; bodies: ${JSON.stringify(rows[0].flat())}`,
);
