// A second process starts under a running node's id, in another region.
// Bug id: core-06.
import fs from "node:fs";
import { reportVerdict, sendRequest } from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const olderNode = await cluster.addNode("node-1", "us");
const newerNode = await cluster.addNode("node-1", "eu");
const isReady = async (node) => (await sendRequest(`${node.url}/readyz`)).status === 200;
await pollUntil(async () => !(await isReady(olderNode)), 60000);
const readiness = [await isReady(olderNode), await isReady(newerNode)].join();
const hasLoggedError = fs.readFileSync(olderNode.log, "utf8").includes("node_id_reused");
reportVerdict(
  readiness !== "false,true" || !hasLoggedError,
  `readiness of the older and the newer process: ${readiness}; error logged: ${hasLoggedError}`,
);
