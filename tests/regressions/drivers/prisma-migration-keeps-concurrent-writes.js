// Applies a table redefinition with the command that docs/orms.md gives for migration.sql, while clients insert rows.
// CONTROL=1 stops the clients before the migration.
// Bug id: user-02.
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import {
  createTemporaryDirectory,
  IS_CONTROL,
  PROJECT_DIRECTORY,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  spawnProcess,
  startCluster,
  waitUntil,
  WAKEDB,
} from "../support/harness.js";

const CLIENT_COUNT = 4;
const TIMEOUT_MS = 60000;
const MIGRATION = `-- RedefineTables
PRAGMA defer_foreign_keys=ON;
PRAGMA foreign_keys=OFF;
CREATE TABLE "new_Ticket" ("id" INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT, "code" TEXT NOT NULL, "state" TEXT NOT NULL DEFAULT 'open');
INSERT INTO "new_Ticket" ("code", "id") SELECT "code", "id" FROM "Ticket";
DROP TABLE "Ticket";
ALTER TABLE "new_Ticket" RENAME TO "Ticket";
CREATE UNIQUE INDEX "Ticket_code_key" ON "Ticket"("code");
PRAGMA foreign_keys=ON;
PRAGMA defer_foreign_keys=OFF;
`;

/** Returns the first fenced block, or else the first code span, that contains both "wakedb" and "migration.sql". */
function readDocumentedCommand() {
  const document = fs.readFileSync(path.join(PROJECT_DIRECTORY, "docs/orms.md"), "utf8");
  const fencePattern = /```\w*\n([^]*?)```/g;
  const snippets = [
    ...document.matchAll(fencePattern),
    ...document.replace(fencePattern, "").matchAll(/`([^`]+)`/g),
  ].map((match) => match[1]);
  const command = snippets.find(
    (snippet) => snippet.includes("wakedb") && snippet.includes("migration.sql"),
  );
  if (!command) throw new Error("docs/orms.md has no command for migration.sql");
  return command.replaceAll("NAME", "tickets");
}

const [node] = (await startCluster({ profile: "express" })).nodes;
await sendAdmin(node, "PUT", "/databases/tickets");
const setup = await runPipeline(node, "tickets", [
  `CREATE TABLE "Ticket" ("id" INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT, "code" TEXT NOT NULL)`,
  `CREATE UNIQUE INDEX "Ticket_code_key" ON "Ticket"("code")`,
  "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50000) INSERT INTO Ticket (code) SELECT 'old-' || i FROM n",
]);
if (setup.status !== 200 || setup.errors.some(Boolean))
  throw new Error(`setup failed: ${setup.text}`);

const directory = createTemporaryDirectory();
fs.writeFileSync(path.join(directory, "migration.sql"), MIGRATION);
fs.writeFileSync(
  path.join(directory, "wakedb"),
  `#!/usr/bin/env sh\nexec "$REPRO_BINARY" "$@" --url ${node.url}\n`,
  { mode: 0o755 },
);

const acknowledgedCodes = [];
let isStopped = false;
const clients = Promise.all(
  Array.from({ length: CLIENT_COUNT }, async (_, clientIndex) => {
    for (let index = 0; !isStopped; index++) {
      const code = `new-${clientIndex}-${index}`;
      const response = await runPipeline(
        node,
        "tickets",
        `INSERT INTO Ticket (code) VALUES ('${code}')`,
      );
      if (response.status === 200 && !response.errors[0]) acknowledgedCodes.push(code);
    }
  }),
);
await waitUntil(() => acknowledgedCodes.length >= 20, TIMEOUT_MS, "20 inserts are acknowledged");
if (IS_CONTROL) {
  isStopped = true;
  await clients;
}

const logPath = path.join(directory, "migration.log");
const migration = spawnProcess(
  ["sh", "-c", `cd "$REPRO_DIRECTORY" || exit\n${readDocumentedCommand()}`],
  logPath,
  {
    PATH: `${directory}${path.delimiter}${process.env.PATH}`,
    REPRO_BINARY: WAKEDB,
    REPRO_DIRECTORY: directory,
  },
);
const [exitCode] = await Promise.race([once(migration, "exit"), sleep(TIMEOUT_MS, ["timeout"])]);
isStopped = true;
await clients;
if (exitCode !== 0)
  throw new Error(`the migration ended with ${exitCode}: ${fs.readFileSync(logPath, "utf8")}`);

const storedCodes = new Set(
  (
    await runPipeline(node, "tickets", "SELECT code, state FROM Ticket WHERE code GLOB 'new-*'")
  ).rows[0].map((row) => row[0]),
);
const lostCount = acknowledgedCodes.filter((code) => !storedCodes.has(code)).length;
reportVerdict(
  lostCount > 0,
  `the migration exited with 0; ${lostCount} of ${acknowledgedCodes.length} acknowledged inserts are missing`,
);
