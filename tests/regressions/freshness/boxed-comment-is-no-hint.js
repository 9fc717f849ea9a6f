// Runs a script that starts with a boxed comment. CONTROL=1 puts a space between "/*" and "+".
// Bug id: user-07.
import { execFileSync, spawnSync } from "node:child_process";
import { IS_CONTROL, reportVerdict, sendAdmin, startCluster, WAKEDB } from "../support/harness.js";

const SCRIPT = `/*${IS_CONTROL ? " " : ""}+----------------+
  | Initial schema |
  +----------------+*/
CREATE TABLE shelf (id INTEGER PRIMARY KEY);
`;
// SQLite accepts the script. An error here is a harness error.
execFileSync("sqlite3", ["-bail", ":memory:"], { input: SCRIPT });

const [node] = (await startCluster()).nodes;
await sendAdmin(node, "PUT", "/databases/library");
const shell = spawnSync(WAKEDB, ["shell", "--url", node.url, "library"], {
  input: SCRIPT,
  encoding: "utf8",
  timeout: 60000,
});
if (shell.status !== 0 && !shell.stderr.includes("hint"))
  throw new Error(`wakedb shell exited with ${shell.status}: ${shell.stderr}`);
reportVerdict(shell.status !== 0, shell.stderr.trim() || "the script succeeded");
