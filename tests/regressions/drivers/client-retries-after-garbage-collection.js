// @wakedb/client retries with request.clone(). Node cancels the body of a Request when one of its
// clones is garbage-collected, so a collection during Retry-After ends the retries with a TypeError.
// The application here only allocates memory. CONTROL=1 omits the allocations.
// Bug id: client-71.
import { createDatabase, importWakedbClient } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";
import { once } from "node:events";
import net from "node:net";

const MAX_CONNECTION_COUNT = 16;
const cluster = await startCluster({ nodeFlags: [`--max-connections=${MAX_CONNECTION_COUNT}`] });
const { owner } = await createDatabase(cluster, "shop", "CREATE TABLE orders(id)");
const { createClient } = await importWakedbClient();
// Another origin, so that fetch() reuses no connection of the setup.
const client = createClient({ url: `${owner.url.replace("127.0.0.1", "localhost")}/db/shop/` });

// The node answers 503 with Retry-After for 2.5 s, well within retryTimeoutMs.
const sockets = Array.from({ length: MAX_CONNECTION_COUNT }, () =>
  net.connect(new URL(owner.url).port, "127.0.0.1").on("error", () => {}),
);
await Promise.all(sockets.map((socket) => once(socket, "connect")));
await sleep(100);
setTimeout(() => sockets.forEach((socket) => socket.destroy()), 2500);

const buffers = [];
if (!IS_CONTROL) setInterval(() => buffers.push(Buffer.alloc(2 ** 22)) > 32 && buffers.shift(), 10);
const error = await client.execute("INSERT INTO orders VALUES (1)").then(
  () => undefined,
  (error) => error,
);
reportVerdict(error !== undefined, `the INSERT ended with ${error ?? "success"}`);
