// F7, G8: the bounds that R4 and R5 derive from an authentication token are applied to the snapshot
// of an open transaction, so reads that satisfy the client's own requirement get 400.
// The control uses a token for all databases.
// Bug id: core-21.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ usesAuthentication: true });
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop");
const { token } = await cluster.requireSql(node, "shop", "CREATE TABLE t(x)");
const issueToken = () => cluster.signToken(IS_CONTROL ? {} : { id: "shop" });

/** Returns a description of the first failed read, if any. */
async function runReadTransaction(name, headers, getAuthToken, durationMs) {
  const startTime = Date.now();
  let response = await cluster.requireSql(node, "shop", ["BEGIN", "SELECT count(*) FROM t"], {
    headers,
    authToken: getAuthToken(),
    keepOpen: true,
  });
  await cluster.requireSql(node, "shop", "INSERT INTO t VALUES (1)");
  while (Date.now() - startTime < durationMs) {
    await sleep(200);
    response = await cluster.runSql(node, "shop", "SELECT count(*) FROM t", {
      headers,
      authToken: getAuthToken(),
      baton: response.baton,
      keepOpen: true,
    });
    if (response.status !== 200)
      return `${name}: ${response.status} after ${Date.now() - startTime} ms: ${response.json?.message}`;
  }
}

await sleep(1100 - (Date.now() % 1000));
const authToken = issueToken();
const boundHeaders = { "wakedb-max-staleness-ms": "20000" };
const failures = (
  await Promise.all([
    runReadTransaction("bound 20 s, one new token", boundHeaders, () => authToken, 10000),
    runReadTransaction("bound 20 s, a token per request", boundHeaders, issueToken, 10000),
    runReadTransaction("min_token only", { "wakedb-min-token": token }, () => authToken, 33000),
  ])
).filter(Boolean);
reportVerdict(failures.length > 0, failures.join("; ") || "every read of 3 transactions succeeded");
