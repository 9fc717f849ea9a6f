// With LIKE in a partial index, the outcome of a request that sets case_sensitive_like depends on its pooled connection.
// CONTROL=1 uses GLOB in the index.
// Bug id: pool-03.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import {
  createDatabase,
  describeResult,
  runRequests,
  runWithoutErrors,
} from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "app");
await runWithoutErrors(node, "app", [
  "CREATE TABLE users(email TEXT)",
  `CREATE INDEX staff ON users(email) WHERE ${IS_CONTROL ? "email GLOB '*@corp'" : "email LIKE '%@corp'"}`,
]);

const outcomes = [];
for (let index = 0; index < 2; index++) {
  const { errors } = await runRequests(node, "app", [
    "PRAGMA case_sensitive_like = ON",
    "INSERT INTO users VALUES ('ann@CORP')",
  ]);
  outcomes.push(errors.find(Boolean)?.code ?? "ok");
}
const integrity = await describeResult(node, "app", "PRAGMA integrity_check");
reportVerdict(
  outcomes[0] !== outcomes[1],
  `outcomes of two equal requests: ${outcomes.join(", ")}; integrity_check: ${integrity}`,
);
