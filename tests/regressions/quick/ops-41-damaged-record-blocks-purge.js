// A purge fails if the database's record, or a fork's pin on it, is damaged.
// CONTROL=1 then deletes that record or purges that fork, and repeats the request.
import { IS_CONTROL, reportVerdict, sendRequest } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
const sendPurge = (name) => cluster.sendAdmin(node, "DELETE", `/databases/${name}?purge=true`);
const responses = [];
for (const prefix of ["databases", "pins"]) {
  const name = `shop-${prefix}`;
  const { id } = await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, "CREATE TABLE item (value)");
  await cluster.requireAdmin(node, "POST", `/databases/${name}/sleep`, {});
  if (prefix === "pins")
    await cluster.requireAdmin(node, "PUT", "/databases/copy", { fork_from: { database: name } });
  const [key] = await cluster.listKeys("us", new RegExp(`/${prefix}/${id}`));
  const url = cluster.buildObjectUrl("us", key);
  await sendRequest(url, { method: "PUT", body: Buffer.alloc(1) });
  let response = await sendPurge(name);
  if (IS_CONTROL) {
    await (prefix === "pins" ? sendPurge("copy") : sendRequest(url, { method: "DELETE" }));
    response = await sendPurge(name);
  }
  responses.push(`${response.status} ${response.text}`);
}
const keys = await cluster.listKeys("us", /\/layers\//);
reportVerdict(
  responses.some((text) => text.startsWith("500")),
  `${keys.length} layers remain after ${responses}`,
);
