// SQLite numbers "$2" by its first occurrence, and @tursodatabase/serverless omits its argument's name. The call must not
// update another row. CONTROL=1 sends the same SQL and arguments with @libsql/client.
// Bug id: client-506.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "app", [
  "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INTEGER)",
  "INSERT INTO stock VALUES (7, 0), (9, 0)",
]);
const config = { url: `${owner.url}/db/app/` };
const sql = "UPDATE stock SET quantity = $2 WHERE id = $1";
const client = requirePackage(
  IS_CONTROL ? "@libsql/client" : "@tursodatabase/serverless/compat",
).createClient(config);
const calls = {
  "execute({ $1, $2 })": () => client.execute({ sql, args: { $1: 7, $2: 9 } }),
  "execute({ 1, 2 })": () => client.execute({ sql, args: { 1: 7, 2: 9 } }),
  "batch({ 1, 2 })": () => client.batch([{ sql, args: { 1: 7, 2: 9 } }]),
};
const failures = [];
for (const [description, runCall] of Object.entries(calls)) {
  await runStatements(owner, "app", "UPDATE stock SET quantity = 0");
  const isRefused = await runCall().then(
    () => false,
    () => true,
  );
  const state = (
    await runStatements(owner, "app", "SELECT id || '=' || quantity FROM stock ORDER BY id")
  )[0].join(" ");
  if (state !== (isRefused ? "7=0 9=0" : "7=9 9=0")) failures.push(`${description} left ${state}`);
}
reportVerdict(
  failures.length > 0,
  `expected 7=9 9=0 or a refusal; ${failures.join("; ") || "got that"}`,
);
