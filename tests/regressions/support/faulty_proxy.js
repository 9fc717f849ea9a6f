// A load balancer that fails a seeded share of its requests. It has its own thread, because `libsql`
// blocks the main one.
import { once } from "node:events";
import http from "node:http";
import { buffer } from "node:stream/consumers";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

import { Random } from "../../history/dist/support.js";

/** Returns `url`, `setFaultPercent(percent)`, and `takeLog()`, which has a line for each request. */
export async function startFaultyProxy(nodes, seed) {
  const faultPercent = new Int32Array(new SharedArrayBuffer(4));
  const worker = new Worker(new URL(import.meta.url), {
    workerData: { nodeUrls: nodes.map((node) => node.url), seed, faultPercent },
  });
  const [port] = await once(worker, "message");
  return {
    url: `http://127.0.0.1:${port}`,
    setFaultPercent: (percent) => Atomics.store(faultPercent, 0, percent),
    async takeLog() {
      worker.postMessage(null);
      return (await once(worker, "message"))[0];
    },
  };
}

if (!isMainThread && workerData?.faultPercent) {
  const { nodeUrls, seed, faultPercent } = workerData;
  const FAULTS = [
    "reset request",
    "502 request",
    "reset response",
    "502 response",
    "cut response",
    "late request",
  ];
  const random = new Random(`proxy ${seed}`);
  const lines = [];
  parentPort.on("message", () => parentPort.postMessage(lines.splice(0)));
  const forwardRequest = (nodeUrl, { url, method, headers }, body) =>
    new Promise((resolve, reject) =>
      http
        .request(nodeUrl + url, { method, headers }, resolve)
        .on("error", reject)
        .end(body),
    );
  const server = http.createServer(async (request, response) => {
    const body = await buffer(request);
    const isFaulty = random.drawInteger(100) < Atomics.load(faultPercent, 0);
    const fault = isFaulty ? random.drawElement(FAULTS) : "";
    const nodeIndex = random.drawInteger(nodeUrls.length);
    const texts = [...`${body}`.matchAll(/"sql":"([^"]*)"|"type":"(close)"/g)].map((match) =>
      (match[1] ?? match[2]).slice(0, 80),
    );
    const lineIndex =
      lines.push(
        `node=${nodeIndex} baton=${body.includes('"baton":"')} ${request.url.split("/").at(-1)} ${texts.join("; ")} [${fault}]`,
      ) - 1;
    const failRequest = () =>
      fault.startsWith("reset") ? request.socket.resetAndDestroy() : response.writeHead(502).end();
    if (fault === "late request") {
      const deliverRequest = () =>
        forwardRequest(nodeUrls[nodeIndex], request, body).then(
          (reply) => reply.resume(),
          () => {},
        );
      setTimeout(deliverRequest, random.drawInteger(30));
    }
    if (fault.endsWith("request")) return failRequest();
    let reply, replyBody;
    try {
      reply = await forwardRequest(nodeUrls[nodeIndex], request, body);
      replyBody = await buffer(reply);
    } catch {
      return failRequest();
    }
    lines[lineIndex] += ` ${reply.statusCode} ${/"message":"[^"]*/.exec(replyBody) ?? ""}`;
    if (fault && fault !== "cut response") return failRequest();
    response.writeHead(reply.statusCode, reply.headers);
    if (!fault) return response.end(replyBody);
    response.write(replyBody.subarray(0, random.drawInteger(replyBody.length)), () =>
      request.socket.destroy(),
    );
  });
  server.listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));
}
