// A migrate job executes a statement with an unbound parameter, which is then NULL.
// CONTROL=1 applies the same script with `wakedb shell --migration`, which refuses it.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";
import { runCommand, runMigrationJob } from "../support/user_cli.js";

const SCRIPT = `
  UPDATE document SET url = replace(url, 'http://old.example', $NEW_ORIGIN);
  DELETE FROM member WHERE role IS NOT :kept_role;
`;
const NAMES = ["tenant-1", "tenant-2", "tenant-3"];
const [node] = (await startCluster()).nodes;
for (const name of NAMES) {
  await createDatabase(node, name);
  await runWithoutErrors(node, name, [
    "CREATE TABLE document(id INTEGER PRIMARY KEY, url TEXT)",
    "CREATE TABLE member(id INTEGER PRIMARY KEY, role TEXT)",
    "INSERT INTO document SELECT value, 'http://old.example/' || value FROM generate_series(1, 100)",
    "INSERT INTO member SELECT value, 'owner' FROM generate_series(1, 100)",
  ]);
}
const results = IS_CONTROL
  ? NAMES.map((name) => runCommand(node, ["shell", name, "--migration"], SCRIPT))
  : [runMigrationJob(node, "new-origin", SCRIPT, "tenant-")];

let urlCount = 0;
let memberCount = 0;
for (const name of NAMES) {
  const { rows } = await runWithoutErrors(node, name, [
    "SELECT count(url) FROM document",
    "SELECT count(*) FROM member",
  ]);
  urlCount += Number(rows[0][0][0]);
  memberCount += Number(rows[1][0][0]);
}
reportVerdict(
  urlCount !== 300 || memberCount !== 300,
  `exit code ${results[0].exitCode}; ${urlCount} of 300 URLs and ${memberCount} of 300 members remain`,
);
