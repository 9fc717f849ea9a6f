// Sends the statements of two Knex migrations on one stream. The first runs outside the migrator's transaction, and restores
// foreign_keys to ON afterwards. The second rebuilds the same table inside a transaction. CONTROL=1 omits the first.
// Bug id: user-01.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  startCluster,
} from "../support/harness.js";

const [node] = (await startCluster()).nodes;
await sendAdmin(node, "PUT", "/databases/library");

let baton = null;
async function executeStatement(sql) {
  const response = await runPipeline(node, "library", sql, { baton, keepOpen: true });
  if (response.status !== 200)
    throw new Error(`${sql} got status ${response.status}: ${response.text}`);
  baton = response.baton;
  return { rows: response.rows[0], error: response.errors[0] };
}

/** Stops at the first error and returns it. */
async function executeStatements(statements) {
  for (const sql of statements) {
    const { error } = await executeStatement(sql);
    if (error) return error;
  }
}

const listRebuildStatements = (definitions, columns) => [
  `CREATE TABLE shelf_copy (${definitions})`,
  `INSERT INTO shelf_copy SELECT ${columns} FROM shelf`,
  "DROP TABLE shelf",
  "ALTER TABLE shelf_copy RENAME TO shelf",
];

const setupError = await executeStatements([
  "CREATE TABLE shelf (id INTEGER PRIMARY KEY, name TEXT, color TEXT)",
  "CREATE TABLE book (id INTEGER PRIMARY KEY, shelf_id INTEGER REFERENCES shelf (id) ON DELETE CASCADE)",
  "INSERT INTO shelf VALUES (1, 'north', 'red'), (2, 'south', 'blue')",
  "INSERT INTO book VALUES (1, 1), (2, 1), (3, 2)",
]);
if (setupError) throw new Error(setupError.message);

if (!IS_CONTROL) {
  // dropNullable("name"). Knex changes the PRAGMA only if it reads 1.
  const isEnforced = (await executeStatement("PRAGMA foreign_keys")).rows[0][0] === "1";
  const error = await executeStatements([
    ...(isEnforced ? ["PRAGMA foreign_keys = OFF"] : []),
    "BEGIN",
    ...listRebuildStatements("id INTEGER PRIMARY KEY, name TEXT NOT NULL, color TEXT", "*"),
    "COMMIT",
    ...(isEnforced ? ["PRAGMA foreign_keys = ON"] : []),
  ]);
  if (error) throw new Error(`the first migration failed: ${error.message}`);
}

// dropColumn("color"). Inside a transaction Knex sends no PRAGMA.
const error = await executeStatements([
  "BEGIN",
  "SAVEPOINT rebuild",
  ...listRebuildStatements("id INTEGER PRIMARY KEY, name TEXT NOT NULL", "id, name"),
  "RELEASE rebuild",
  "COMMIT",
]);
if (error) await executeStatement("ROLLBACK");

const bookCount = Number(
  (await runPipeline(node, "library", "SELECT count(*) FROM book")).rows[0][0][0],
);
reportVerdict(
  bookCount !== 3,
  `the second migration ${error ? `failed with ${error.code}` : "succeeded"}; ${bookCount} of 3 child rows remain`,
);
