// A node gets SIGTERM while all() of @tursodatabase/serverless waits for a slow query, and exits at drain_timeout.
// all() must not return a part of the rows. CONTROL=1 sends SIGTERM after the response's headers.
// VARIANT=haproxy: no drain. HAProxy has `option httpclose` (CONTROL=1: not), and the node gets SIGKILL.
// VARIANT=reload: HAProxy has default options and is reloaded (CONTROL=1: not), and the node gets SIGKILL.
// Bug id: client-501.
import { startHaproxy } from "../support/client_haproxy.js";
import { createDatabase } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const ROW_COUNT = 40000;
const VARIANT = process.env.VARIANT ?? "drain";
const cluster = await startCluster({ nodesPerRegion: 2 });
const { owner } = await createDatabase(cluster, "app", [
  "CREATE TABLE players (id INTEGER PRIMARY KEY, name TEXT, score INTEGER)",
  `INSERT INTO players SELECT value, printf('player %032d', value), value * 7919 % 10007 FROM generate_series(1, ${ROW_COUNT})`,
]);
const proxy =
  VARIANT === "drain"
    ? null
    : await startHaproxy([owner], VARIANT === "haproxy" && !IS_CONTROL ? ["option httpclose"] : []);

// Only records the response's header. The driver gets the same Response object.
let connectionHeader;
const originalFetch = globalThis.fetch;
globalThis.fetch = async (...args) => {
  const response = await originalFetch(...args);
  if (`${args[0]}`.endsWith("/cursor"))
    connectionHeader = response.headers.get("connection") ?? "absent";
  return response;
};

const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `${(proxy ?? owner).url}/db/app/`,
});
const outcome = connection
  .all(
    "SELECT id, name, (SELECT count(*) FROM players AS other WHERE other.score > players.score) AS rank FROM players",
  )
  .then(
    (rows) => ({ rows }),
    (error) => ({ error }),
  );
const waitForHeaders = () =>
  waitUntil(() => connectionHeader, 30000, "the cursor's headers have arrived");
await sleep(200);
if (VARIANT === "drain") {
  if (IS_CONTROL) await waitForHeaders();
  process.kill(owner.pid, "SIGTERM");
} else {
  if (VARIANT === "reload" && !IS_CONTROL) proxy.child.kill("SIGUSR1");
  await waitForHeaders();
  await sleep(500);
  process.kill(owner.pid, "SIGKILL");
}
const { rows, error } = await outcome;
reportVerdict(
  rows !== undefined && rows.length !== ROW_COUNT,
  `Connection: ${connectionHeader}; all() ${rows ? `returned ${rows.length} of ${ROW_COUNT} rows` : `threw "${error.message}"`}`,
);
