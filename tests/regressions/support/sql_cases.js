import { IS_CONTROL, reportVerdict } from "./harness.js";
import { ManualCluster } from "./ops_cluster.js";

async function runPipeline(cluster, node, database, statements) {
  const { rows, text } = await cluster.runSql(node, database, statements);
  if (!rows[statements.length - 1]) throw new Error(`the last statement failed: ${text}`);
  return rows[statements.length - 1];
}

// A `runStatements` for checkSqlCases() that returns one row per error message, and then the last statement's rows.
export async function collectErrorsAndRows(cluster, node, database, statements) {
  const { rows, errors } = await cluster.runSql(node, database, statements);
  return [
    ...errors.filter(Boolean).map(({ message }) => [message]),
    ...rows[statements.length - 1],
  ];
}

// Runs the `statements` of each case in a new database, and reports whether the last one returns the `expected` rows.
// A statement that is an array has the form [trigger, control].
export async function checkSqlCases(cases, runStatements = runPipeline) {
  const cluster = await ManualCluster.start();
  const node = await cluster.addNode("a", "us");
  const failures = [];
  for (const [index, { name, statements, expected }] of cases.entries()) {
    const database = `db${index}`;
    await cluster.requireAdmin(node, "PUT", `/databases/${database}`, {});
    const selected = statements.map((item) =>
      Array.isArray(item) ? item[Number(IS_CONTROL)] : item,
    );
    const rows = await runStatements(cluster, node, database, selected);
    if (rows.join(";") !== expected.join(";"))
      failures.push(`${name}: [${rows.join(";")}] instead of [${expected.join(";")}]`);
  }
  reportVerdict(failures.length > 0, failures.join(" | ") || "all results are correct");
}
