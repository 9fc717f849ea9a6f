// On an idle node, a batch of @libsql/client commits and gets OUTCOME_UNKNOWN, because the reservation
// for its stored SQL or its body leaves no memory for its response. CONTROL=1 uses a short statement.
// Bug id: core-120.
import { createClient } from "@libsql/client";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

// The driver stores texts of under 5,000 characters. Each range includes the largest batch that is admitted.
const RANGES = [
  { sqlLength: 4900, minCount: 4000, maxCount: 9000, increment: 500 },
  { sqlLength: 5100, minCount: 3000, maxCount: 5500, increment: 100 },
];
const failures = [];
for (const { sqlLength, minCount, maxCount, increment } of RANGES) {
  const cluster = await ManualCluster.start({ settings: { memory_limit: "256MiB" } });
  const node = await cluster.addNode("us-1", "us");
  await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
  await cluster.requireSql(node, "shop", "CREATE TABLE item (value)");
  const client = createClient({ url: `${node.url}/db/shop/` });
  const sql = "INSERT INTO item VALUES (?)".padEnd(IS_CONTROL ? 0 : sqlLength);
  let successCount = 0;
  for (let statementCount = minCount; statementCount <= maxCount; statementCount += increment) {
    try {
      await client.batch(Array(statementCount).fill({ sql, args: [statementCount] }), "write");
      ++successCount;
    } catch (error) {
      console.log(`${statementCount} x ${sqlLength}: ${error.message}`);
      if (error.code === "OUTCOME_UNKNOWN")
        failures.push(`OUTCOME_UNKNOWN for ${statementCount} x ${sqlLength}`);
    }
  }
  if (successCount === 0) failures.push(`no success for sqlLength=${sqlLength}`);
}
reportVerdict(failures.length > 0, `failures: [${failures.join("; ")}]`);
