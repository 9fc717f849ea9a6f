// The producer of a piped migration dies inside a statement, before its WHERE line. `wakedb shell --migration` runs the
// fragment, commits, and exits with 0. `wakedb db import` refuses such a fragment. CONTROL=1 sends the whole script.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { runShell } from "../support/client_shell.js";
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "app", [
  "CREATE TABLE users (id INTEGER PRIMARY KEY, is_deleted INTEGER)",
  "INSERT INTO users SELECT value, value % 100 = 0 FROM generate_series(1, 1000)",
]);
const script = `ALTER TABLE users ADD COLUMN email TEXT;
DELETE FROM users
WHERE is_deleted;
ALTER TABLE users DROP COLUMN is_deleted;
`;
const input = IS_CONTROL ? script : script.slice(0, script.indexOf("WHERE"));
const { exitCode, stderr } = await runShell(owner.url, "app", input, ["--migration"]);
const [[[rowCount]]] = await runStatements(owner, "app", "SELECT count(*) FROM users");
reportVerdict(
  Number(rowCount) < 990,
  `exit code ${exitCode}, ${rowCount} of 1000 rows remain ${stderr.trim()}`,
);
