import { ManualCluster } from "./ops_cluster.js";

/**
 * Starts a node whose database has a `counter` of 0 and an empty table `items`. `runSql(requests)` uses a new stream,
 * and `openStream()` returns such a function for one stream. Its response has the `code` of the first error.
 */
export async function startCounterDatabase() {
  const cluster = await ManualCluster.start();
  const node = await cluster.addNode("a", "us", { usesProxy: true });
  await cluster.requireAdmin(node, "PUT", "/databases/db", {});
  const runSql = (requests) => cluster.requireSql(node, "db", requests);
  await runSql([
    "CREATE TABLE counter AS SELECT 0 AS value",
    "CREATE TABLE items(id INTEGER PRIMARY KEY)",
  ]);
  function openStream() {
    let baton = null;
    return async (requests) => {
      const response = await cluster.runSql(node, "db", requests, { baton, keepOpen: true });
      baton = response.baton;
      return { ...response, code: response.json?.code ?? response.errors.find(Boolean)?.code };
    };
  }
  return { cluster, node, runSql, openStream };
}
