// Runs each case of the tables in sql/cases, and each random script, in its own database of one cluster. See docs/testing.md.
import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { after, describe, it } from "node:test";

import { IS_CONTROL } from "./support/harness.js";
import { ManualCluster } from "./support/ops_cluster.js";
import { generateScript, GENERATORS } from "./support/sql_generators.js";
import { checkSteps, runStatements, VERIFY } from "./support/sql_steps.js";

const SCRIPT_COUNT = Number(process.env.SCRIPT_COUNT ?? 30);
const CASES_DIRECTORY = new URL("sql/cases/", import.meta.url);
const tables = [];
for (const fileName of readdirSync(CASES_DIRECTORY))
  tables.push([fileName, (await import(new URL(fileName, CASES_DIRECTORY))).default]);

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
after(async () => {
  await cluster.stopNode(node, "SIGKILL");
  cluster.store.kill("SIGKILL");
});

let databaseCount = 0;
async function createDatabase() {
  const database = `db${databaseCount++}`;
  await cluster.requireAdmin(node, "PUT", `/databases/${database}`, {});
  return database;
}

const checkCase = async (steps) => checkSteps(cluster, node, await createDatabase(), steps);

for (const [fileName, cases] of tables) {
  describe(`regressions/sql/cases/${fileName}`, () => {
    for (const { name, steps } of cases) it(name, () => checkCase(steps));
  });
}

describe("random scripts agree with their references", () => {
  for (const [name, generator] of Object.entries(GENERATORS)) {
    it(name, async () => {
      for (let seed = 0; seed < SCRIPT_COUNT; seed++) {
        const script = generateScript(generator, seed);
        const results = await runStatements(
          cluster,
          node,
          await createDatabase(),
          script.statements,
        );
        const failure = script.findFailure(results.map(({ rows, error }) => ({ rows, error })));
        if (failure) assert.fail(`seed ${seed}:\n${script.statements.join(";\n")};\n\n${failure}`);
      }
    });
  }
});

it("each kind of expectation can fail", { skip: IS_CONTROL }, async () => {
  for (const step of [
    "SELECT missing",
    "SELECT 1",
    { sql: "SELECT 1.0", rows: [[1]] },
    { sql: "SELECT '1'", rows: [[1]] },
    { sql: "SELECT 1", error: "SQLITE_ERROR: no such column: missing" },
    { sql: "SELECT other", error: "SQLITE_ERROR: no such column: missing" },
    { sql: "SELECT 'SCAN'", pattern: /SEARCH/ },
    { sql: "SELECT sum(a) FROM t", rows: [[3]], maxReadRowCount: 1 },
  ]) {
    const steps = ["CREATE TABLE t(a)", "INSERT INTO t VALUES (1), (2)", step];
    await assert.rejects(checkCase(steps), assert.AssertionError);
  }
  await assert.rejects(checkSteps(cluster, node, "missing", [VERIFY]), assert.AssertionError);
});
