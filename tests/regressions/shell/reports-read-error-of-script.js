// `wakedb shell` takes a failed read of stdin for the end of its script. It runs the incomplete last
// statement, commits a --migration, and exits with 0. CONTROL=1 gives it readable input.
// Bug id: client-73.
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { createDatabase, runStatements } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const { IS_CONTROL, WAKEDB } = harness;
const cluster = await harness.startCluster();
const { owner } = await createDatabase(cluster, "shop", [
  "CREATE TABLE orders(id)",
  "INSERT INTO orders VALUES (1), (2), (3)",
]);
async function runMigration(input) {
  const argv = [WAKEDB, "shell", "shop", "--migration", "--url", owner.url];
  const options = { stdio: [input, "inherit", "inherit"] };
  return (await once(harness.spawnProcess(argv, "/dev/null", {}, options), "exit"))[0];
}
const countRows = async (table) =>
  Number((await runStatements(owner, "shop", `SELECT count(*) FROM ${table}`))[0][0][0]);

// Prisma stores each migration in a directory. Reading the directory itself fails with EISDIR.
const directory = harness.createTemporaryDirectory();
fs.writeFileSync(`${directory}/migration.sql`, "CREATE TABLE users(id);\n");
const directoryExitCode = await runMigration(
  fs.openSync(IS_CONTROL ? `${directory}/migration.sql` : directory),
);
const tableCount = await countRows("sqlite_schema");

// The read fails with ECONNRESET in the middle of the script, as a file's can with EIO.
const server = net.createServer().listen(await harness.findFreePort(), "127.0.0.1");
await once(server, "listening");
const input = net.connect(server.address().port, "127.0.0.1").pause();
const [[sender]] = await Promise.all([once(server, "connection"), once(input, "connect")]);
const exited = runMigration(input);
input.destroy();
sender.write("DELETE FROM orders\n");
await harness.sleep(1000);
if (IS_CONTROL) sender.end("WHERE id = 1;\n");
else sender.resetAndDestroy();
const socketExitCode = await exited;
const rowCount = await countRows("orders");
harness.reportVerdict(
  tableCount !== (directoryExitCode === 0 ? 2 : 1) || rowCount !== (socketExitCode === 0 ? 2 : 3),
  `directory: exit code ${directoryExitCode}, ${tableCount} of 2 tables; ` +
    `socket: exit code ${socketExitCode}, ${rowCount} of 3 rows remain after a DELETE of one`,
);
