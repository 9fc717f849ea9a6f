// A listing with two label parameters ignores the first. CONTROL=1 sends only the first.
import { waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await waitForMembership(cluster);
await cluster.requireAdmin(node, "PUT", "/databases/preview", {
  labels: { env: "preview", team: "shop" },
});
await cluster.requireAdmin(node, "PUT", "/databases/production", {
  labels: { env: "production", team: "shop" },
});

const query = `label=env:preview${IS_CONTROL ? "" : "&label=team:shop"}`;
const { status, json } = await cluster.sendAdmin(node, "GET", `/databases?${query}`);
const names = json.databases?.map(({ name }) => name) ?? [];
reportVerdict(names.includes("production"), `GET /databases?${query} got ${status} with ${names}`);
