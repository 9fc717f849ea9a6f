// A TCP proxy with a limited bandwidth in each direction, which runs on its own thread.
// Connections share the bandwidth equally, and the queued bytes of a closed connection are dropped.
import { once } from "node:events";
import net from "node:net";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

/**
 * Returns { port, setLimits({ upload, download }), getCounters() }. Limits are in bytes per second, and 0 stalls
 * that direction.
 */
export async function startLink(upstreamPort, limits = {}) {
  const sharedState = new Float64Array(new SharedArrayBuffer(8 * 6));
  const setLimits = ({ upload = Infinity, download = Infinity }) =>
    sharedState.set([upload, download]);
  setLimits(limits);
  const worker = new Worker(new URL(import.meta.url), {
    workerData: { upstreamPort, sharedState },
  });
  const [port] = await once(worker, "message");
  worker.unref();
  const getCounters = () => ({
    uploadedBytes: sharedState[2],
    downloadedBytes: sharedState[3],
    connectCount: sharedState[4],
    openCount: sharedState[5],
  });
  return { port, setLimits, getCounters };
}

function runLink({ upstreamPort, sharedState }) {
  const QUANTUM_BYTES = 8192;
  const MAX_BURST_MS = 10;
  const directions = [0, 1].map((index) => ({
    index,
    flows: new Set(),
    budgetBytes: 0,
    refillTime: performance.now(),
  }));

  function transmitBytes(direction) {
    const now = performance.now();
    const bytesPerMs = Math.min(sharedState[direction.index], 1e12) / 1000;
    direction.budgetBytes = Math.min(
      direction.budgetBytes + bytesPerMs * (now - direction.refillTime),
      bytesPerMs * MAX_BURST_MS,
    );
    direction.refillTime = now;
    // A flow that is added again moves to the end of the set, which gives round-robin order.
    for (const flow of direction.flows) {
      if (direction.budgetBytes <= 0) break;
      direction.flows.delete(flow);
      const chunk = flow.chunks[0];
      const sizeBytes = bytesPerMs > 1e8 ? chunk.length : Math.min(chunk.length, QUANTUM_BYTES);
      if (sizeBytes === chunk.length) flow.chunks.shift();
      else flow.chunks[0] = chunk.subarray(sizeBytes);
      flow.destination.write(chunk.subarray(0, sizeBytes));
      direction.budgetBytes -= sizeBytes;
      sharedState[2 + direction.index] += sizeBytes;
      if (flow.chunks.length > 0) direction.flows.add(flow);
      else if (flow.hasEnded) flow.destination.end();
    }
  }

  const server = net.createServer({ noDelay: true }, (client) => {
    sharedState[4]++;
    sharedState[5]++;
    const upstream = net.connect({ port: upstreamPort, host: "127.0.0.1", noDelay: true });
    const flows = [upstream, client].map((destination) => ({
      destination,
      chunks: [],
      hasEnded: false,
    }));
    [client, upstream].forEach((source, index) =>
      source
        .on("error", () => {})
        .on("data", (chunk) => {
          flows[index].chunks.push(chunk);
          directions[index].flows.add(flows[index]);
          transmitBytes(directions[index]);
        }),
    );
    client.on("close", () => {
      sharedState[5]--;
      flows.forEach((flow, index) => directions[index].flows.delete(flow));
      upstream.destroy();
    });
    upstream.on("close", () => {
      flows[1].hasEnded = true;
      if (flows[1].chunks.length === 0) client.end();
    });
  });
  setInterval(() => directions.forEach(transmitBytes), 1);
  server.listen({ port: 0, host: "127.0.0.1", backlog: 4096 }, () =>
    parentPort.postMessage(server.address().port),
  );
}

if (!isMainThread && workerData?.upstreamPort) runLink(workerData);
