// Shared by the scripts about jobs, expiry and usage: clusters with cuttable peer links, and job requests.
import { once } from "node:events";
import net from "node:net";

import { sleep, waitUntil } from "./harness.js";

/** Proxies the peer port of each node. `isolateNodes(ids)` breaks the links between those nodes and all others. */
export class PeerLinks {
  isolatedIds = new Set();
  nodeIds = [];
  links = new Set();

  isCut({ sourceId, targetId }) {
    return this.isolatedIds.has(sourceId) !== this.isolatedIds.has(targetId);
  }

  isolateNodes(nodeIds) {
    this.isolatedIds = new Set(nodeIds);
    for (const link of this.links) if (this.isCut(link)) link.closeSockets();
  }

  async addNode(cluster, id, region, options = {}) {
    this.nodeIds.push(id);
    const server = net.createServer({ noDelay: true }, (client) => {
      const { peerPort } = cluster.nodes.find((node) => node.id === id);
      const upstream = net.connect({ host: "127.0.0.1", port: peerPort, noDelay: true });
      const link = {
        targetId: id,
        closeSockets: () => (client.destroy(), upstream.destroy(), this.links.delete(link)),
      };
      for (const socket of [client, upstream])
        socket.on("error", () => {}).on("close", link.closeSockets);
      upstream.pipe(client);
      client.on("data", (chunk) => {
        // The first message of the handshake has the caller's node id.
        link.sourceId ??= this.nodeIds.find((nodeId) => chunk.includes(nodeId));
        this.links.add(link);
        if (this.isCut(link)) link.closeSockets();
        else upstream.write(chunk);
      });
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    const settings = {
      advertise_peer_address: `127.0.0.1:${server.address().port}`,
      ...options.settings,
    };
    return cluster.addNode(id, region, { ...options, settings });
  }
}

export async function waitForMembership(cluster, nodes = cluster.nodes) {
  for (const node of nodes) {
    const isComplete = async () =>
      (await cluster.requireAdmin(node, "GET", "/nodes")).nodes.filter(
        ({ state }) => state === "active",
      ).length === nodes.length && (await cluster.readFormatLevel(node)) >= 4;
    await waitUntil(
      isComplete,
      60000,
      `${node.id} sees ${nodes.length} active nodes at format level 4 or higher`,
    );
  }
}

/** Returns the job once it has ended, or its last state after `timeoutMs`. */
export async function waitForJob(cluster, node, jobId, timeoutMs = 60000) {
  for (const deadline = Date.now() + timeoutMs; ; await sleep(100)) {
    const job = await cluster.requireAdmin(node, "GET", `/jobs/${jobId}`);
    if (job.state !== "running" || Date.now() > deadline) return job;
  }
}

export const formatJob = (job) =>
  `state=${job.state} done=${job.done_count} failed=${job.failed_count} total=${job.total_count}` +
  (job.failures?.length ? ` first_error=${JSON.stringify(job.failures[0].error)}` : "");

export const makeNames = (prefix, count) =>
  Array.from({ length: count }, (_, index) => `${prefix}${String(index).padStart(3, "0")}`);
