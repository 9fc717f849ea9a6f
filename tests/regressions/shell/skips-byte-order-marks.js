// Valid scripts fail if they were saved as UTF-8 with a byte order mark. CONTROL=1 omits the marks.
// Bug id: client-509.
import { createDatabase } from "../support/client_helpers.js";
import { runShell } from "../support/client_shell.js";
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";

const TABLE_FILE = "CREATE TABLE items (name);\r\n";
// Each script is the concatenation of its files.
const FILES_BY_SCRIPT = {
  dot_command: [".mode json\r\nSELECT 1;\r\n"],
  trigger: [
    TABLE_FILE,
    "-- Audit\r\nCREATE TRIGGER audit AFTER INSERT ON items BEGIN\r\n  SELECT 1;\r\nEND;\r\n",
  ],
  comment: [TABLE_FILE, "-- This is an empty migration.\r\n"],
};
const cluster = await startCluster();
const failures = [];
for (const [name, files] of Object.entries(FILES_BY_SCRIPT)) {
  const { owner } = await createDatabase(cluster, name, "SELECT 1");
  const script = files.map((text) => (IS_CONTROL ? "" : "\ufeff") + text).join("");
  const { exitCode, stderr } = await runShell(owner.url, name, script);
  if (exitCode !== 0 && !/byte order mark/i.test(stderr))
    failures.push(`${name}: ${stderr.trim()}`);
}
reportVerdict(
  failures.length > 0,
  failures.join("; ") || "all scripts ran, or their errors name the cause",
);
