// `libsql` sends "LIMIT a, b" as "LIMIT a OFFSET b". A prepared DELETE must not remove other rows.
// CONTROL=1 writes the clause with OFFSET.
// Bug id: client-605.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "app", [
  "CREATE TABLE versions (id INTEGER PRIMARY KEY)",
  "INSERT INTO versions VALUES (1), (2), (3), (4), (5)",
]);
const connection = new (requirePackage("libsql"))(`${owner.url}/db/app/`);
// This keeps the three newest rows.
const limitClause = IS_CONTROL ? "LIMIT -1 OFFSET 3" : "LIMIT 3, -1";
let expectedIds = "3,4,5";
try {
  connection
    .prepare(
      `DELETE FROM versions WHERE id IN (SELECT id FROM versions ORDER BY id DESC ${limitClause})`,
    )
    .run();
} catch (error) {
  if (IS_CONTROL) throw error;
  expectedIds = "1,2,3,4,5";
}
const [rows] = await runStatements(owner, "app", "SELECT id FROM versions ORDER BY id");
reportVerdict(rows.join() !== expectedIds, `rows ${rows.join()} remain, expected ${expectedIds}`);
