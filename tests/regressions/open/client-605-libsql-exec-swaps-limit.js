// exec() of `libsql` sends "LIMIT a, b" as "LIMIT a OFFSET b", and sends no describe that shows the original text. So a
// DELETE removes other rows. CONTROL=1 uses @wakedb/libsql.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "app", [
  "CREATE TABLE versions (id INTEGER PRIMARY KEY)",
  "INSERT INTO versions VALUES (1), (2), (3), (4), (5)",
]);
const Database = requirePackage(IS_CONTROL ? "@wakedb/libsql" : "libsql");
new Database(`${owner.url}/db/app/`).exec(
  "DELETE FROM versions WHERE id IN (SELECT id FROM versions ORDER BY id DESC LIMIT 3, -1)",
);
const [rows] = await runStatements(owner, "app", "SELECT id FROM versions ORDER BY id");
reportVerdict(rows.join() !== "3,4,5", `rows ${rows.join()} remain, expected 3,4,5`);
