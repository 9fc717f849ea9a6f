// An UPDATE of another column changes a STORED column whose input was inserted as a JSON value.
// CONTROL=1 applies json() in the column's expression.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";

const input = IS_CONTROL ? "json(input)" : "input";
const { owner } = await createDatabase(await startCluster(), "app", [
  `CREATE TABLE item (input, other, wrapped AS (json_array(${input})) STORED)`,
  "INSERT INTO item (input) VALUES (json('[1]'))",
]);
const [[[before]], , [[after]]] = await runStatements(owner, "app", [
  "SELECT wrapped FROM item",
  "UPDATE item SET other = 1",
  "SELECT wrapped FROM item",
]);
reportVerdict(after !== before, `the column is ${before} before the UPDATE, and ${after} after it`);
