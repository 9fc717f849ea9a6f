// A connection breaks inside a response's body. That query of @wakedb/knex must fail, and the next one must succeed.
// CONTROL=1 breaks it before the headers.
// Bug id: client-300.
import { once } from "node:events";
import http from "node:http";
import { buffer } from "node:stream/consumers";

import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";
import { createKnex } from "../support/knex.js";

const { owner } = await createDatabase(await startCluster(), "shop", "SELECT 1");
const proxy = http.createServer(async (request, response) => {
  const body = await buffer(request);
  const reply = await fetch(owner.url + request.url, { method: request.method, body });
  const bytes = Buffer.from(await reply.arrayBuffer());
  const isBroken = body.includes("zeroblob");
  if (isBroken && IS_CONTROL) return request.socket.destroy();
  response.writeHead(reply.status, {
    "content-type": "application/json",
    "content-length": bytes.length,
  });
  if (!isBroken) return response.end(bytes);
  response.write(bytes.subarray(0, bytes.length / 2), () => request.socket.destroy());
});
await once(proxy.listen(0, "127.0.0.1"), "listening");

const url = `http://127.0.0.1:${proxy.address().port}/db/shop/`;
const failures = [];
for (const sizeBytes of [1, 1000000]) {
  const knex = createKnex(url, { log: { warn() {} } });
  const getOutcome = (sql) =>
    Promise.race([
      knex.raw(sql).then(
        () => "succeeded",
        () => "failed",
      ),
      sleep(20000, "did not settle"),
    ]);
  const outcomes = [
    await getOutcome(`SELECT zeroblob(${sizeBytes})`),
    await getOutcome("SELECT 1"),
  ];
  if (`${outcomes}` !== "failed,succeeded")
    failures.push(`sizeBytes=${sizeBytes}: ${outcomes.join(", ")}`);
}
reportVerdict(failures.length > 0, failures.join("; ") || "each query settled");
