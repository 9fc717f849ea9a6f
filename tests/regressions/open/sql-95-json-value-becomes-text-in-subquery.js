// A JSON value becomes plain text in a subquery of FROM and in a window function. CONTROL=1 applies
// json() outside them.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "app", ["SELECT 1"]);
const wrapValue = (value) => `json_array(${IS_CONTROL ? `json(${value})` : value})`;
const results = await runStatements(owner, "app", [
  `SELECT ${wrapValue("value")} FROM (SELECT json('[1]') AS value LIMIT 1)`,
  `SELECT ${wrapValue("first_value(json('[1]')) OVER ()")}`,
]);
const values = results.slice(0, 2).flat(2);
reportVerdict(
  values.some((value) => value !== "[[1]]"),
  `got ${values.join(" and ")}, expected [[1]]`,
);
