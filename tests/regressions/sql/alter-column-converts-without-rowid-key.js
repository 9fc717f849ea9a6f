// ALTER COLUMN on a primary key column of a WITHOUT ROWID table succeeds without converting the keys.
// CONTROL=1 uses a table with a rowid. A refused ALTER COLUMN that leaves the table intact also passes.
// Bug id: sql-02.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import {
  createDatabase,
  describeResult,
  runRequests,
  runWithoutErrors,
} from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "teams");
await runWithoutErrors(node, "teams", [
  `CREATE TABLE members(team_id INTEGER, user_id INTEGER, role TEXT, PRIMARY KEY (team_id, user_id))${IS_CONTROL ? "" : " WITHOUT ROWID"}`,
  "INSERT INTO members VALUES (1, 7, 'owner'), (1, 8, 'guest'), (2, 7, 'guest')",
]);

const altered = await runRequests(
  node,
  "teams",
  "ALTER TABLE members ALTER COLUMN user_id TO user_id TEXT",
);
const lookup = await describeResult(
  node,
  "teams",
  "SELECT role FROM members WHERE team_id = 1 AND user_id = '7'",
);
const duplicate = await describeResult(
  node,
  "teams",
  "INSERT INTO members VALUES (1, '7', 'guest')",
);
const integrity = await describeResult(node, "teams", "PRAGMA integrity_check");

reportVerdict(
  lookup !== '[["owner"]]' ||
    !duplicate.startsWith("SQLITE_CONSTRAINT") ||
    integrity !== '[["ok"]]',
  `ALTER COLUMN: ${altered.errors[0]?.code ?? "succeeded"}; lookup by key: ${lookup}; duplicate key: ${duplicate === "[]" ? "accepted" : duplicate}; integrity_check: ${integrity}`,
);
