// generate_series converts a TEXT or BLOB operand of a constraint on `value` to an integer, and
// SQLite does not check the constraint again. CONTROL=1 stores integers outside the series instead.
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  runPipeline,
  sendAdmin,
  startCluster,
} from "../support/harness.js";

const otherSeats = IS_CONTROL ? "(2, 20), (3, 30), (4, 40)" : "(2, 'n/a'), (3, '2b'), (4, '')";
const setup = [
  "CREATE TABLE booking (id INTEGER PRIMARY KEY, seat INTEGER)",
  `INSERT INTO booking VALUES (1, 0), ${otherSeats}, (5, 3)`,
];
const queries = [
  "SELECT value FROM generate_series(0, 9) WHERE value IN (SELECT seat FROM booking) ORDER BY +value",
  "SELECT id, value FROM booking LEFT JOIN generate_series(0, 9) ON value = seat ORDER BY id",
  `DELETE FROM booking WHERE EXISTS (SELECT 1 FROM generate_series(0, 9) WHERE value = seat)
   RETURNING id`,
];

const reference = new (requirePackage("libsql"))(":memory:");
reference.exec(setup.join(";"));
const [node] = (await startCluster()).nodes;
await sendAdmin(node, "PUT", "/databases/shop", {});
const { errors, rows, text } = await runPipeline(node, "shop", [...setup, ...queries]);
if (errors.length === 0 || errors.some(Boolean)) throw new Error(`the pipeline failed: ${text}`);
const differences = queries.flatMap((sql, index) => {
  const expected = reference.prepare(sql).raw().all().join(" ");
  const actual = rows[setup.length + index].join(" ");
  return actual === expected ? [] : [`statement ${index}: expected [${expected}], got [${actual}]`];
});
reportVerdict(differences.length > 0, differences.join("; ") || "all results equal libSQL's");
