// Over WebSocket, a refused store_sql or open_stream reaches @libsql/client as INVALID_ARGUMENT ("do not retry").
// After a refused store_sql, that statement still fails when the overload has ended. CONTROL=1 omits the load.
// Bug id: client-47.
import { createDatabase } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sleep,
  startCluster,
} from "../support/harness.js";

const LOADS = {
  "--max-stored-sql-bytes=1048576": (client, index) =>
    client.execute(`SELECT ${index} /* ${"x".repeat(4000)} */`),
  "--max-streams=256": (client) => client.transaction("read"),
};
const outcomes = [];
for (const [flag, addLoad] of Object.entries(LOADS)) {
  const { owner } = await createDatabase(await startCluster({ nodeFlags: [flag] }), "shop", [
    "SELECT 1",
  ]);
  const openClient = () =>
    requirePackage("@libsql/client").createClient({
      url: `${owner.url.replace("http", "ws")}/db/shop/`,
    });
  const loadClients = Array.from({ length: IS_CONTROL ? 0 : 4 }, openClient);
  for (const loadClient of loadClients)
    for (let index = 0; index < 100; index++) await addLoad(loadClient, index).catch(() => {});
  await sleep(500);
  const client = openClient();
  const runQuery = () =>
    client.execute(`SELECT 1 /* ${"y".repeat(4500)} */`).then(
      () => "ok",
      (error) => error.message.slice(0, 60),
    );
  const outcomeUnderLoad = await runQuery();
  for (const loadClient of loadClients) loadClient.close();
  await sleep(2000);
  outcomes.push(`${flag}: ${outcomeUnderLoad}, and after the load ${await runQuery()}`);
}
reportVerdict(
  /INVALID_ARGUMENT/.test(outcomes) ||
    !outcomes.every((outcome) => outcome.endsWith("after the load ok")),
  outcomes.join("; "),
);
