// The last step of an expand-and-contract migration drops a referenced column, and gives its name to the column that
// an earlier migration has filled. `wakedb shell --migration` commits it, although the child rows have no parent.
// CONTROL=1 adds an UPDATE that matches no row, after which the shell checks the key and rolls back.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { runShell } from "../support/client_shell.js";
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";

const MIGRATIONS = {
  renamed: "ALTER TABLE products RENAME COLUMN new_sku TO sku;",
  generated: "ALTER TABLE products ADD COLUMN sku TEXT AS (upper(new_sku));",
};
const cluster = await startCluster();
const outcomes = [];
for (const [database, replacement] of Object.entries(MIGRATIONS)) {
  const { owner } = await createDatabase(cluster, database, [
    "CREATE TABLE products (id INTEGER PRIMARY KEY, sku TEXT, new_sku TEXT)",
    "CREATE UNIQUE INDEX products_sku ON products (sku)",
    "CREATE TABLE orders (id INTEGER PRIMARY KEY, sku TEXT REFERENCES products (sku))",
    "INSERT INTO products VALUES (1, 'a1', 'A-0001'), (2, 'b2', 'B-0002')",
    "INSERT INTO orders VALUES (1, 'a1'), (2, 'b2')",
  ]);
  const script = [
    IS_CONTROL ? "UPDATE products SET sku = sku WHERE 0;" : "",
    "DROP INDEX products_sku;",
    "ALTER TABLE products DROP COLUMN sku;",
    replacement,
    "CREATE UNIQUE INDEX products_sku ON products (sku);",
  ].join("\n");
  const { exitCode, stderr } = await runShell(owner.url, database, script, ["--migration"]);
  const [violations] = await runStatements(owner, database, "PRAGMA foreign_key_check");
  console.log(database, exitCode, stderr.trim());
  outcomes.push({ database, exitCode, orphanCount: violations.length });
}
reportVerdict(
  outcomes.some(({ orphanCount }) => orphanCount > 0),
  outcomes
    .map(
      ({ database, exitCode, orphanCount }) =>
        `${database}: exit code ${exitCode}, ${orphanCount} orphans`,
    )
    .join("; "),
);
