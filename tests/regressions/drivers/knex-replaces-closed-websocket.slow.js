// A draining node closes the idle WebSocket of @wakedb/knex. After the restart, the next query must succeed.
// CONTROL=1 omits the restart.
// Bug id: client-604.
import { createDatabase, isProcessRunning, waitUntilServing } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  restartNode,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { createKnex } from "../support/knex.js";

const cluster = await startCluster({ nodesPerRegion: 2 });
const { others } = await createDatabase(cluster, "app", "CREATE TABLE orders (id)");
const [node] = others;
const knex = createKnex(`${node.url.replace("http", "ws")}/db/app/`);
await knex("orders").insert({ id: 1 });
if (!IS_CONTROL) {
  process.kill(node.pid, "SIGTERM");
  await waitUntil(() => !isProcessRunning(node.pid), 60000, `${node.id} has exited`);
  await restartNode(node);
  await waitUntilServing(node, "app");
}
const error = await knex("orders")
  .insert({ id: 2 })
  .then(
    () => undefined,
    (error) => error,
  );
reportVerdict(error !== undefined, `the next query got ${error?.message ?? "no error"}`);
