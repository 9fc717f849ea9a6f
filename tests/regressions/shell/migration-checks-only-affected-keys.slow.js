// `wakedb shell --migration` checks every foreign key of the database in one read statement, under the
// write lock. On a large database, even CREATE TABLE blocks all writers and then times out.
// FULL_SIZE=1 uses 3.1 GB and the default timeouts. CONTROL=1 omits --migration.
// Bug id: client-77.
import { once } from "node:events";
import { createDatabase, importWakedbClient } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const isFullSize = process.env.FULL_SIZE === "1";
const batchCount = isFullSize ? 20 : 1;
const cluster = await harness.startCluster(
  isFullSize
    ? { profile: "s3", memoryLimit: "3GiB" }
    : { nodeFlags: ["--read-statement-timeout=30ms"] },
);
const { owner } = await createDatabase(cluster, "shop", [
  "CREATE TABLE users(id INTEGER PRIMARY KEY, body)",
  "CREATE TABLE posts(id INTEGER PRIMARY KEY, user REFERENCES users, body)",
]);
const { createClient } = await importWakedbClient();
const client = createClient({ url: `${owner.url}/db/shop/`, retryTimeoutMs: 60000 });
for (const [rowCount, insertion] of [
  [100000, "users(body) SELECT zeroblob(900)"],
  [150000, `posts(user, body) SELECT abs(random() % ${batchCount * 100000}) + 1, zeroblob(300)`],
]) {
  const series = `WITH s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < ${rowCount})`;
  for (let index = 0; index < batchCount; index++)
    await client.execute(`${series} INSERT INTO ${insertion} FROM s`);
}
await harness.sendAdmin(owner, "POST", "/databases/shop/sleep", { drop_cache: true });

const sql = process.env.MIGRATION_SQL ?? "CREATE TABLE tags(id)";
const argv = [harness.WAKEDB, "shell", "shop", "--url", owner.url, sql];
if (!harness.IS_CONTROL) argv.push("--migration");
let exitCode;
for (let attemptIndex = 0; attemptIndex < 2 && exitCode !== 0; attemptIndex++) {
  const startTime = Date.now();
  const exited = once(harness.spawnProcess(argv, "/dev/null", {}, { stdio: "inherit" }), "exit");
  await harness.sleep(1500);
  const { status } = await harness.runPipeline(owner, "shop", "INSERT INTO users DEFAULT VALUES");
  [exitCode] = await exited;
  console.log(
    `exit code ${exitCode} within ${Date.now() - startTime} ms; another writer got ${status}`,
  );
}
harness.reportVerdict(exitCode !== 0, `${sql} ended with exit code ${exitCode}`);
