// Runs the cases of SQLite 3.53.4's faults that no patch corrects. A corrected case moves to sql/cases.
import assert from "node:assert/strict";

import { reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { checkSteps } from "../support/sql_steps.js";
import cases from "../support/uncorrected_sql_cases.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const failedNames = [];
for (const [index, { name, steps }] of cases.entries()) {
  await cluster.requireAdmin(node, "PUT", `/databases/db${index}`, {});
  await checkSteps(cluster, node, `db${index}`, steps).catch((error) => {
    if (!(error instanceof assert.AssertionError)) throw error;
    failedNames.push(name);
  });
}
reportVerdict(
  failedNames.length > 0,
  `${failedNames.length} cases fail: ${failedNames.join("; ")}`,
);
