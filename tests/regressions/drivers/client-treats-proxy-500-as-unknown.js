// A proxy answers 500 with a JSON body after it has forwarded a write. @wakedb/client reports a definite failure.
// CONTROL=1 sends the same body as text/plain.
// Bug id: client-06.
import { once } from "node:events";
import http from "node:http";

import { createDatabase, importWakedbClient, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, sendRequest, startCluster } from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 120 s");
}, 120000);
const { owner } = await createDatabase(await startCluster(), "shop", ["CREATE TABLE orders (id)"]);
const proxy = http
  .createServer(async (request, response) => {
    const chunks = [];
    for await (const chunk of request) chunks.push(chunk);
    await sendRequest(owner.url + request.url, { body: Buffer.concat(chunks) });
    response
      .writeHead(500, { "Content-Type": IS_CONTROL ? "text/plain" : "application/json" })
      .end('{"message":"Internal server error"}');
  })
  .listen(0, "127.0.0.1");
await once(proxy, "listening");

const { createClient, OutcomeUnknownError } = await importWakedbClient();
const client = createClient({ url: `http://127.0.0.1:${proxy.address().port}/db/shop/` });
const error = await client.execute("INSERT INTO orders VALUES (1)").then(
  () => {
    throw new Error("expected an error");
  },
  (reason) => reason,
);
const rowCount = Number(
  (await runStatements(owner, "shop", ["SELECT count(*) FROM orders"]))[0][0][0],
);
reportVerdict(
  rowCount === 1 && !(error instanceof OutcomeUnknownError),
  `the client threw ${error.name} with code ${error.code}, and the table has ${rowCount} row`,
);
