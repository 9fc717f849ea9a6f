// Retries a transaction of Prisma's form (BEGIN DEFERRED, a read, a write) while another client inserts into an unrelated table.
// It uses the adapter class of docs/orms.md, so a fix there counts too. CONTROL=1 omits the other client.
// Bug id: user-04.
import fs from "node:fs";
import path from "node:path";
import {
  IS_CONTROL,
  PROJECT_DIRECTORY,
  reportVerdict,
  requirePackage,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";

const WRITE_INTERVAL_MS = 5;
const OPERATION_COUNT = 5;
const MAX_ATTEMPT_COUNT = 20;
const { createClient } = requirePackage("@libsql/client");

function createDocumentedClient(url) {
  const document = fs.readFileSync(path.join(PROJECT_DIRECTORY, "docs/orms.md"), "utf8");
  const code = [...document.matchAll(/```js\n([^]*?)```/g)]
    .map((match) => match[1])
    .find((block) => block.includes("extends PrismaLibSql"));
  if (!code) return createClient({ url });
  const className = /class (\w+) extends PrismaLibSql/.exec(code)[1];
  const declarations = code.replace(/^(import |const prisma\b).*$/gm, "");
  const Adapter = new Function("PrismaLibSql", `${declarations}\nreturn ${className};`)(
    class {
      createClient(config) {
        return createClient(config);
      }
    },
  );
  return new Adapter({ url }).createClient({ url });
}

const [node] = (await startCluster({ profile: "standard" })).nodes;
await sendAdmin(node, "PUT", "/databases/notes");
const setup = await runPipeline(node, "notes", [
  "CREATE TABLE member (id INTEGER PRIMARY KEY, name TEXT UNIQUE)",
  "CREATE TABLE note (member_id INTEGER REFERENCES member (id))",
  "CREATE TABLE visit (id INTEGER PRIMARY KEY)",
  "INSERT INTO member (name) VALUES ('first')",
]);
if (setup.status !== 200 || setup.errors.some(Boolean))
  throw new Error(`setup failed: ${setup.text}`);

if (!IS_CONTROL)
  setInterval(
    () => runPipeline(node, "notes", "INSERT INTO visit DEFAULT VALUES"),
    WRITE_INTERVAL_MS,
  );
await sleep(500);

const client = createDocumentedClient(`${node.url}/db/notes/`);
/** Returns false after SQLITE_BUSY_SNAPSHOT. */
async function tryCreateNote() {
  const transaction = await client.transaction("deferred");
  try {
    const { rows } = await transaction.execute("SELECT id FROM member WHERE name = 'first'");
    await transaction.execute({ sql: "INSERT INTO note VALUES (?)", args: [rows[0].id] });
    await transaction.commit();
    return true;
  } catch (error) {
    if (error.code !== "SQLITE_BUSY_SNAPSHOT") throw error;
    await transaction.rollback();
    return false;
  }
}

let successCount = 0;
let totalAttemptCount = 0;
const startTime = Date.now();
for (let index = 0; index < OPERATION_COUNT; index++) {
  for (let attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
    totalAttemptCount++;
    if (await tryCreateNote()) {
      successCount++;
      break;
    }
    await sleep(Math.random() * 50);
  }
}
reportVerdict(
  successCount < OPERATION_COUNT,
  `${successCount} of ${OPERATION_COUNT} operations committed, in ${totalAttemptCount} attempts and ${Date.now() - startTime} ms`,
);
