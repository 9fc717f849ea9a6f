// `drizzle-kit push` with the dialect sqlite sends each statement of a table rebuild on its own
// stream, so foreign keys are on again at DROP TABLE. CONTROL=1 sends them on one stream.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, runRequests, runWithoutErrors } from "../support/sql_requests.js";

const STATEMENTS = [
  "PRAGMA foreign_keys=OFF",
  "CREATE TABLE __new_parent(id INTEGER PRIMARY KEY, name TEXT)",
  "INSERT INTO __new_parent(id) SELECT id FROM parent",
  "DROP TABLE parent",
  "ALTER TABLE __new_parent RENAME TO parent",
];
const [node] = (await startCluster()).nodes;
await createDatabase(node, "shop");
await runWithoutErrors(node, "shop", [
  "CREATE TABLE parent(id INTEGER PRIMARY KEY)",
  "CREATE TABLE child(parent_id REFERENCES parent ON DELETE CASCADE)",
  "INSERT INTO parent VALUES (1)",
  "INSERT INTO child VALUES (1)",
]);
let error;
for (const statements of IS_CONTROL ? [STATEMENTS] : STATEMENTS)
  error ??= (await runRequests(node, "shop", statements)).errors.find(Boolean);
const { rows } = await runWithoutErrors(node, "shop", "SELECT * FROM child");
reportVerdict(
  error !== undefined || rows[0].length !== 1,
  `${rows[0].length} of 1 child rows remain; error: ${error?.message}`,
);
