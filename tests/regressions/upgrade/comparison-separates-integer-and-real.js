// The file's writer defined floor() as Python's math.floor, which returns an INTEGER; SQLite's returns a REAL.
// The comparison accepts the index, and a query takes the INTEGER from it. CONTROL=1 keeps SQLite's floor().
// Bug id: sql-51.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const filePath = path.join(cluster.directory, "items.db");
execFileSync("python3", ["-", filePath], {
  input: `import math, sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
${IS_CONTROL ? "" : "connection.create_function('floor', 1, math.floor, deterministic=True)"}
connection.executescript("""CREATE TABLE item(price REAL); CREATE INDEX item_floor ON item(floor(price));
INSERT INTO item VALUES (5.5)""")`,
});
await loadFixture(
  cluster,
  "comparison-separates-integer-and-real",
  async (node) => {
    await cluster.requireAdmin(
      node,
      "POST",
      "/databases/upgraded/import",
      fs.readFileSync(filePath),
    );
  },
  { usesCurrentRelease: IS_CONTROL },
);
const node = await cluster.addNode("a", "us");
const { status } = await cluster.sendAdmin(
  node,
  "POST",
  "/databases/imported/import",
  fs.readFileSync(filePath),
);
const results = {};
for (const name of status === 400 ? ["upgraded"] : ["upgraded", "imported"]) {
  const { rows } = await cluster.requireSql(node, name, [
    "SELECT floor(price) / 2 FROM item WHERE floor(price) = 5",
    "SELECT floor(price) / 2 FROM item NOT INDEXED WHERE floor(price) = 5",
  ]);
  const { exitCode } = await cluster.runCli(node, "verify", name);
  results[name] = { indexed: rows[0][0][0], scanned: rows[1][0][0], verifyExitCode: exitCode };
}
reportVerdict(
  Object.values(results).some(({ indexed, scanned }) => indexed !== scanned),
  JSON.stringify(results),
);
