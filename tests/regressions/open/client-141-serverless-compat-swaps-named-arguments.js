// execute() of @tursodatabase/serverless/compat sends named arguments by position, in the order of the object's
// keys. CONTROL=1 gives the keys in the order of the parameters.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", [
  "CREATE TABLE items (id INTEGER PRIMARY KEY, quantity)",
  "INSERT INTO items VALUES (1, 10), (2, 20)",
]);
const error = await requirePackage("@tursodatabase/serverless/compat")
  .createClient({ url: `${owner.url}/db/shop/` })
  .execute({
    sql: "UPDATE items SET quantity = :quantity WHERE id = :id",
    args: IS_CONTROL ? { quantity: 2, id: 1 } : { id: 1, quantity: 2 },
  })
  .then(
    () => undefined,
    (error) => error,
  );
const [rows] = await runStatements(owner, "shop", ["SELECT * FROM items ORDER BY id"]);
const expectedRows = error ? "1,10;2,20" : "1,2;2,20";
reportVerdict(
  rows.join(";") !== expectedRows,
  `the rows are ${rows.join(";")}, expected ${expectedRows}`,
);
