// FTS3's optimize() is a SELECT that writes. It fails with write access, and succeeds on a temporary table in BEGIN READONLY.
// CONTROL=1 uses the INSERT form of the same command.
// Bug id: sql-13.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, runRequests, runWithoutErrors } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "search");
const createTable = (schema, name) => [
  `CREATE VIRTUAL TABLE ${schema}.${name} USING fts4(body)`,
  `INSERT INTO ${name} VALUES ('a')`,
  `INSERT INTO ${name} VALUES ('b')`,
];
const optimizeTable = (name) =>
  IS_CONTROL
    ? `INSERT INTO ${name}(${name}) VALUES ('optimize')`
    : `SELECT optimize(${name}) FROM ${name} LIMIT 1`;

await runWithoutErrors(node, "search", createTable("main", "documents"));
const [writableError] = (await runRequests(node, "search", optimizeTable("documents"))).errors;
const { baton } = await runWithoutErrors(node, "search", createTable("temp", "drafts"), {
  keepOpen: true,
});
const [, readOnlyError] = (
  await runRequests(node, "search", ["BEGIN READONLY", optimizeTable("drafts"), "COMMIT"], {
    baton,
  })
).errors;

reportVerdict(
  writableError !== undefined || readOnlyError === undefined,
  `with write access: ${writableError?.code ?? "succeeded"}; temporary table in BEGIN READONLY: ${readOnlyError?.code ?? "succeeded"}`,
);
