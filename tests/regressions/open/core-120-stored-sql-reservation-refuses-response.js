// On an idle node, a batch of @libsql/client commits and gets OUTCOME_UNKNOWN, because the reservation
// for its stored SQL leaves no memory for its response. CONTROL=1 uses a short statement.
import { createClient } from "@libsql/client";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const LIMIT_MIB = Number(process.env.LIMIT_MIB ?? 256);
const CLIENT_COUNT = Number(process.env.CLIENT_COUNT ?? 1);
// The runner's timeout of 900 s would be a harness error.
setTimeout(() => reportVerdict(false, "not reproduced within 300 s"), 300000);
const cluster = await ManualCluster.start({ settings: { memory_limit: `${LIMIT_MIB}MiB` } });
const node = await cluster.addNode("us-1", "us");
try {
  await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
  await cluster.requireSql(node, "shop", "CREATE TABLE item (value)");
} catch (error) {
  // On a loaded machine, a request of the setup can be refused or time out.
  reportVerdict(false, `not reproduced, because the setup failed: ${error.message}`);
}
const client = createClient({ url: `${node.url}/db/shop/` });
// The driver stores texts of under 5,000 characters.
const sql = "INSERT INTO item VALUES (?)".padEnd(IS_CONTROL ? 0 : 4900);
let unknownCount = 0;
for (let statementCount = 4000; statementCount <= 13500; statementCount += 500) {
  const errors = await Promise.all(
    Array.from({ length: CLIENT_COUNT }, () =>
      client.batch(Array(statementCount).fill({ sql, args: [statementCount] }), "write").then(
        () => undefined,
        (error) => error,
      ),
    ),
  );
  const unknownErrors = errors.filter((error) => error?.code === "OUTCOME_UNKNOWN");
  unknownCount += unknownErrors.length;
  const query = `SELECT count(*) FROM item WHERE value = ${statementCount}`;
  const { rows } = await cluster.runSql(node, "shop", query);
  const codes = errors.map((error) => error?.code ?? "OK");
  console.log(`${statementCount}: ${codes} rows=${rows} ${unknownErrors[0]?.message ?? ""}`);
}
reportVerdict(unknownCount > 0, `${unknownCount} batches got OUTCOME_UNKNOWN`);
