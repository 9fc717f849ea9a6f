// One POST /jobs with deeply nested selector labels crashes the node. A token with a prefix suffices.
// CONTROL=1 nests them 10 deep.
import { IS_CONTROL, reportVerdict, sendAdmin, sendRequest, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const depth = Number(process.env.DEPTH ?? (IS_CONTROL ? 10 : 100000));
const cluster = await ManualCluster.start({ usesAuthentication: true });
const node = await cluster.addNode("us-1", "us");

const body = `{"kind": "delete", "dry_run": true, "selector": {"prefix": "tenant7-", "labels": ${"[".repeat(depth)}${"]".repeat(depth)}}}`;
const headers = cluster.buildHeaders(cluster.signToken({ admin: { prefix: "tenant7-" } }));
const { status } = await sendAdmin(node, "POST", "/jobs", body, { headers });
await sleep(1000);
const health = await sendRequest(`${node.url}/healthz`);
reportVerdict(
  health.status !== 200,
  `a body of ${body.length} bytes got status ${status}; /healthz then got ${health.status}, and the node's signal is ${node.process.signalCode}`,
);
