import { setTimeout as sleep } from "node:timers/promises";
import type { Endpoint } from "./endpoint.js";
import type { Recorder } from "./recorder.js";

const CHECK_INTERVAL_MS = 250;
const MIN_STALL_MS = 500;

/** Records each node's slow health checks. Returns the function that ends this. */
export function monitorStalls(endpoints: Endpoint[], recorder: Recorder): () => Promise<unknown> {
  let isStopped = false;
  const loops = endpoints.map(async (endpoint) => {
    while (!isStopped) {
      const start = performance.now();
      await sleep(CHECK_INTERVAL_MS);
      await endpoint.sendRequest("GET", "/healthz");
      const end = performance.now();
      if (end - start >= MIN_STALL_MS)
        recorder.recordEvent({ type: "stall", node: endpoint.url, interval: [start, end] });
    }
  });
  return () => {
    isStopped = true;
    return Promise.all(loops);
  };
}
