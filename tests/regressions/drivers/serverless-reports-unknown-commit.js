// The COMMIT of transaction() in @tursodatabase/serverless gets 504 and takes effect. The driver sends its
// ROLLBACK on a new stream, and throws that SQL error instead. CONTROL=1 does not delay the store.
// Bug id: client-140.
import { IS_CONTROL, reportVerdict, requirePackage, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  settings: { commit_timeout: "4s", idle_transaction_timeout: "30s" },
});
const node = await cluster.addNode("a", "us", { usesProxy: true });
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE payments (amount)");

let resumeLogWrites;
const logWriteAction = new Promise((resolve) => (resumeLogWrites = () => resolve("pass")));
const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `${node.url}/db/shop/`,
});
const error = await connection
  .transaction(async () => {
    await connection.run("INSERT INTO payments VALUES (100)");
    if (IS_CONTROL) return;
    node.proxy.intercept = ({ method, url }) =>
      method === "PUT" && url.includes("/log/") ? logWriteAction : "pass";
  })()
  .catch((error) => error);
resumeLogWrites();

let rowCount;
await waitUntil(
  async () => {
    // The write waits until the earlier commit is durable.
    const { rows } = await cluster.runSql(node, "shop", [
      "DELETE FROM payments WHERE false",
      "SELECT count(*) FROM payments",
    ]);
    return (rowCount = rows[1]?.[0][0]);
  },
  60000,
  "the database accepts a write",
);
reportVerdict(
  rowCount === "1" && error !== undefined && !/OUTCOME_UNKNOWN|504/.test(`${error.code} ${error}`),
  `${rowCount} payment was committed; transaction() ${error ? `threw ${error.code}: ${error.message}` : "succeeded"}`,
);
