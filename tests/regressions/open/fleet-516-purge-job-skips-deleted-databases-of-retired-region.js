// A database that was deleted before its region's last node was removed is never collected, is in no listing, and is
// skipped by a purge job that succeeds. CONTROL=1 keeps the node.
import { formatJob, waitForJob, waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import {
  createItemDatabase,
  insertMarkedRowsIntoLog,
  listMarkedKeys,
} from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: {
    retention_period: "10s",
    collection_grace_period: "1s",
    collection_pass_interval: "1s",
    collection_stream_pass_interval: "1s",
    collection_step_interval: "5ms",
  },
});
const usNode = await cluster.addNode("us-1", "us");
const euNode = await cluster.addNode("eu-1", "eu");
await waitForMembership(cluster);
await createItemDatabase(cluster, euNode, "tenant7-shop");
await insertMarkedRowsIntoLog(cluster, euNode, "tenant7-shop");
await cluster.requireAdmin(usNode, "DELETE", "/databases/tenant7-shop");

// docs/operations.md, "Remove a node": the region has no database left to move.
if ((await cluster.requireAdmin(usNode, "GET", "/databases?region=eu")).databases.length > 0)
  throw new Error("region eu has a database");
if (!IS_CONTROL) await cluster.stopNode(euNode);
await sleep(25000);

const { id } = await cluster.requireAdmin(usNode, "POST", "/jobs", {
  kind: "purge",
  selector: { prefix: "tenant7-" },
});
const job = await waitForJob(cluster, usNode, id, 30000);
await sleep(10000);
const { databases } = await cluster.requireAdmin(usNode, "GET", "/deleted-databases");
const markedKeys = await listMarkedKeys(cluster, "eu");
reportVerdict(
  job.state === "succeeded" && markedKeys.length > 0,
  `the purge job has ${formatJob(job)}; ${databases.length} deleted databases are listed; ${markedKeys.length} objects have its rows: ${markedKeys}`,
);
