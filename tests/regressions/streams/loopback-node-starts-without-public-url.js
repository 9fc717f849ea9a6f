// A node on loopback starts without public_url. It cannot know its clients' scheme, so it must refuse Hrana 3 over HTTP
// and name that setting, and serve everything else. CONTROL=1 sets it.
// Bug id: ops-300.
import fs from "node:fs";

import { IS_CONTROL, reportVerdict, requirePackage, sendRequest } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  usesAuthentication: true,
  settings: IS_CONTROL ? {} : { public_url: undefined },
});
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
const authToken = cluster.signToken({ id: "shop" });
for (const scheme of ["http", "ws"]) {
  const url = `${node.url.replace("http", scheme)}/db/shop/`;
  await requirePackage("@libsql/client").createClient({ url, authToken }).execute("SELECT 1");
}
const responses = [
  await cluster.runSql(node, "shop", "SELECT 1", { authToken }),
  await sendRequest(`${node.url}/db/shop/v3/cursor`, {
    headers: cluster.buildHeaders(authToken),
    body: { batch: { steps: [{ stmt: { sql: "SELECT 1" } }] } },
  }),
];
const signs = [
  ...responses.map(({ status, text }) => status === 400 && text.includes("public_url")),
  fs.readFileSync(node.log, "utf8").includes("public_url_missing"),
];
reportVerdict(
  signs.includes(IS_CONTROL),
  `the pipeline is refused, the cursor is refused, the cause is logged: ${signs}`,
);
