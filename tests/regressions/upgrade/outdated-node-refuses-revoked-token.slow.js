// A 0.3.0 node starts after the format level has risen, cannot read it, and receives writes with revoked tokens.
// CONTROL=1 starts the current release instead.
// Bug id: ops-11.
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, sleep, WAKEDB } from "../support/harness.js";
import { hideFormatLevel, ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ usesAuthentication: true });
const currentNode = await cluster.addNode("us-1", "us");
// The outdated node forwards the names that hash to the other node.
const names = Array.from({ length: 12 }, (_, index) => `shop${index}`);
const revokedToken = cluster.signToken({ p: { rw: { ns: names } } });
await Promise.all(
  names.map(async (name) => {
    await cluster.requireAdmin(currentNode, "PUT", `/databases/${name}`, {});
    await cluster.requireSql(currentNode, name, [
      "CREATE TABLE orders(x)",
      "INSERT INTO orders VALUES (1)",
    ]);
    await cluster.requireAdmin(currentNode, "POST", `/databases/${name}/revoke-tokens`, {});
  }),
);
const entryNode = await cluster.addNode("us-2", "us", {
  binary: IS_CONTROL ? WAKEDB : PREVIOUS_WAKEDB,
  intercept: hideFormatLevel,
  waitsForReadiness: IS_CONTROL,
});
// A fix may keep the outdated node unready.
await sleep(IS_CONTROL ? 1500 : 8000);

const responses = await Promise.all(
  names.map((name) =>
    cluster.runSql(entryNode, name, "DELETE FROM orders", { authToken: revokedToken }),
  ),
);
let emptiedCount = 0;
for (const name of names)
  emptiedCount +=
    (await cluster.requireSql(currentNode, name, "SELECT * FROM orders")).rows[0].length === 0;
reportVerdict(
  emptiedCount > 0,
  `a revoked token emptied ${emptiedCount} of ${names.length} databases; statuses: ${responses.map((response) => response.status)}`,
);
