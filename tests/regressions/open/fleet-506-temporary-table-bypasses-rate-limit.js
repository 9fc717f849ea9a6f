// A stream with a temporary table is exempt from max_requests_per_second, although it has no open transaction.
// CONTROL=1 creates an ordinary table instead.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const MAX_RATE = 5;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", { max_requests_per_second: MAX_RATE });
await cluster.requireSql(node, "shop", "CREATE TABLE item (value)");
let { baton } = await cluster.requireSql(
  node,
  "shop",
  `CREATE ${IS_CONTROL ? "" : "TEMP "}TABLE scratch (value)`,
  { keepOpen: true },
);

let acceptedCount = 0;
let refusedCount = 0;
const DURATION_S = 3;
for (const endTime = Date.now() + DURATION_S * 1000; Date.now() < endTime;) {
  const response = await cluster.runSql(
    node,
    "shop",
    ["INSERT INTO item VALUES (1)", { type: "get_autocommit" }],
    { baton, keepOpen: true },
  );
  if (response.status === 200) baton = response.baton;
  const isAccepted = response.status === 200 && !response.errors[0];
  if (isAccepted && !response.json.results[1].response.is_autocommit)
    throw new Error("the stream is in a transaction");
  isAccepted ? acceptedCount++ : refusedCount++;
}
reportVerdict(
  acceptedCount > MAX_RATE * (DURATION_S + 2),
  `${acceptedCount} autocommit writes were accepted and ${refusedCount} refused in ${DURATION_S} s, with max_requests_per_second=${MAX_RATE}`,
);
