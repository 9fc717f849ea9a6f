// S1: after the upgrade, foreign_key_check answers wrongly if the parent key is a virtual column with an IN list
// of three values, whose transient table takes a cursor that the check uses. CONTROL=1 uses OR instead of IN.
// Bug id: sql-110.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const condition = IS_CONTROL
  ? "status = 'trial' OR status = 'paid' OR status = 'due'"
  : "status IN ('trial', 'paid', 'due')";
const runCheck = async (node) => {
  const { status, text, rows } = await cluster.runSql(node, "db", "PRAGMA foreign_key_check");
  return rows[0] ? `rowids [${rows[0].map((row) => row[1])}]` : `${status} ${text}`;
};
const cluster = await ManualCluster.start();
const expected = await loadFixture(
  cluster,
  "foreign-key-check-reads-virtual-parent-key",
  async (node) => {
    await cluster.requireAdmin(node, "PUT", "/databases/db", {});
    await cluster.requireSql(node, "db", [
      "PRAGMA foreign_keys = OFF",
      `CREATE TABLE account(email, status, login AS (CASE WHEN ${condition} THEN lower(email) END) UNIQUE)`,
      "CREATE TABLE post(login REFERENCES account(login))",
      "INSERT INTO account VALUES ('Ann', 'paid'), ('Bob', 'trial'), ('Eve', 'closed')",
      "INSERT INTO post VALUES ('ann'), ('bob'), ('eve'), ('paid')",
    ]);
    return runCheck(node);
  },
  { usesCurrentRelease: IS_CONTROL },
);
const node = await cluster.addNode("a", "us");
const actual = await runCheck(node);
reportVerdict(actual !== expected, `foreign_key_check returned ${actual}, expected ${expected}`);
