// A pipeline response is cut off after http_io_timeout although the client reads it without interruption.
// CONTROL=1 reads the same rows at the same rate through a cursor.
// Bug id: client-11.
import http from "node:http";

import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 120 s");
}, 120000);
const BYTES_PER_SECOND = 2.5e6;
// With the default of 30 s, the same happens to this response below about 0.8 MB/s.
const { owner } = await createDatabase(
  await startCluster({ nodeFlags: ["--http-io-timeout=3s"] }),
  "shop",
  [
    "CREATE TABLE files (content)",
    "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 20000) INSERT INTO files SELECT randomblob(1000) FROM c",
  ],
);

const stmt = { sql: "SELECT * FROM files" };
const [path, body] = IS_CONTROL
  ? ["v3/cursor", { batch: { steps: [{ stmt }] } }]
  : ["v2/pipeline", { requests: [{ type: "execute", stmt }, { type: "close" }] }];
let byteCount = 0;
const isComplete = await new Promise((resolve) => {
  http
    .request(`${owner.url}/db/shop/${path}`, { method: "POST" }, (response) => {
      const startTime = Date.now();
      response.on("data", (bytes) => {
        byteCount += bytes.length;
        const delayMs = startTime + (byteCount / BYTES_PER_SECOND) * 1000 - Date.now();
        if (delayMs <= 5) return;
        response.pause();
        setTimeout(() => response.resume(), delayMs);
      });
      response.on("error", () => {}).on("close", () => resolve(response.complete));
    })
    .end(JSON.stringify(body));
});
reportVerdict(
  !isComplete,
  `the response was ${isComplete ? "complete" : "cut off"} after ${byteCount} bytes at ${BYTES_PER_SECOND} bytes/s`,
);
