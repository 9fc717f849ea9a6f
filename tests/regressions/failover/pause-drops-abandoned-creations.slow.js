// A node that resumes from a pause of 12 s must not execute the creations, forks, imports and
// undeletions whose clients gave up meanwhile. CONTROL=1 sends no request to the paused node.
// Bug id: core-17.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const pausedNode = await cluster.addNode("us-1", "us");
const otherNode = await cluster.addNode("eu-1", "eu");
for (const name of ["source", "undeleted"]) {
  await cluster.requireAdmin(otherNode, "PUT", `/databases/${name}`, { primary_region: "eu" });
  await cluster.requireSql(otherNode, name, "CREATE TABLE t(x)");
}
await cluster.requireAdmin(otherNode, "DELETE", "/databases/undeleted");
const exported = await fetch(`${otherNode.url}/admin/v1/databases/source/export`);
const requests = [
  ["created", "PUT", "", {}],
  ["forked", "PUT", "", { fork_from: { database: "source" } }],
  ["imported", "POST", "/import", Buffer.from(await exported.arrayBuffer())],
  ["undeleted", "POST", "/undelete", {}],
];

pausedNode.process.kill("SIGSTOP");
await sleep(100);
for (const [name, method, suffix, body] of requests) {
  const adminPath = `/databases/${name}${suffix}`;
  if (!IS_CONTROL) await cluster.sendAdmin(pausedNode, method, adminPath, body, { timeoutMs: 500 });
  // The client repeats the request on another node, and later deletes the database.
  await cluster.requireAdmin(otherNode, method, adminPath, body);
  await cluster.requireAdmin(otherNode, "DELETE", `/databases/${name}`);
}
await sleep(12000);
pausedNode.process.kill("SIGCONT");
await sleep(3000);

const { databases } = await cluster.requireAdmin(otherNode, "GET", "/databases");
const names = databases.map(({ name }) => name).filter((name) => name !== "source");
reportVerdict(names.length > 0, `databases that exist after their confirmed deletion: [${names}]`);
