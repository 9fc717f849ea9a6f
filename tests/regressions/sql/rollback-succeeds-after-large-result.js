// After RESPONSE_TOO_LARGE in a transaction that has written to an R*Tree, every statement fails, ROLLBACK included.
// CONTROL=1 uses an ordinary table in place of the R*Tree.
// Bug id: sql-08.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, runRequests, runWithoutErrors } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "maps");
await runWithoutErrors(
  node,
  "maps",
  IS_CONTROL
    ? "CREATE TABLE boxes(id, low, high)"
    : "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)",
);
const first = await runRequests(
  node,
  "maps",
  ["BEGIN", "INSERT INTO boxes VALUES (1, 0, 1)", "SELECT zeroblob(40000000)"],
  { keepOpen: true },
);
if (first.errors[2]?.code !== "RESPONSE_TOO_LARGE")
  throw new Error(`expected RESPONSE_TOO_LARGE: ${first.text.slice(0, 300)}`);
const { errors } = await runRequests(node, "maps", ["ROLLBACK", "SELECT count(*) FROM boxes"], {
  baton: first.baton,
});
reportVerdict(
  errors.some(Boolean),
  `ROLLBACK: ${errors[0]?.code ?? "ok"}; next SELECT: ${errors[1]?.code ?? "ok"}`,
);
