// With the Knex client of docs/orms.md, a failed COMMIT is an unhandled rejection if the callback ends its
// transaction with `trx.commit();`, although the application handles the error of knex.transaction().
// Node then exits. CONTROL=1 lets the COMMIT succeed. DOCUMENT names another version of docs/orms.md.
// Bug id: client-80.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, PROJECT_DIRECTORY, reportVerdict, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", [
  "CREATE TABLE users (id INTEGER PRIMARY KEY)",
  "CREATE TABLE orders (user REFERENCES users DEFERRABLE INITIALLY DEFERRED)",
  "INSERT INTO users VALUES (1)",
]);
const documentedCode = /## Knex[^]*?```js\n([^]*?)```/.exec(
  fs.readFileSync(process.env.DOCUMENT ?? `${PROJECT_DIRECTORY}/docs/orms.md`, "utf8"),
)[1];
const input = `const url = "${owner.url}/db/shop/", authToken = "unchecked";
  ${documentedCode}
  await knex.transaction((trx) => {
    trx("orders").insert({ user: ${IS_CONTROL ? 1 : 2} }).then(() => { trx.commit(); }).catch(trx.rollback);
  }).catch((error) => console.log("handled", error.code));
  setTimeout(() => process.exit(0), 500);`;
const { status, stdout, stderr } = spawnSync(process.execPath, ["--input-type=module"], {
  input,
  cwd: PROJECT_DIRECTORY,
});
console.log(`${stdout}${stderr}`.slice(0, 600));
const isExpectedOutput = IS_CONTROL
  ? stdout.length === 0
  : stdout.includes("handled SQLITE_CONSTRAINT");
reportVerdict(status !== 0 || !isExpectedOutput, `the application exited with code ${status}`);
