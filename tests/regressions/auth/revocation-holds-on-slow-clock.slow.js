// A revocation or deletion must end an earlier token although the node's wall clock is 30 s behind the issuer's and the store's.
// CONTROL=1 gives the node the right time. CLOCK_OFFSET_MS selects another offset.
// Bug id: known-11.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { buildPreloadLauncher } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const offsetMs = IS_CONTROL ? 0 : Number(process.env.CLOCK_OFFSET_MS ?? -30000);
const cluster = await ManualCluster.start({ usesAuthentication: true });
const node = await cluster.addNode("us-1", "us", {
  binary: buildPreloadLauncher({ WALL_CLOCK_OFFSET_MS: offsetMs }),
});
await waitUntil(
  async () => (await cluster.readFormatLevel(node)) >= 2,
  20000,
  "the format level is at least 2",
);
for (const name of ["revoked", "reused"])
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
const earlierTokens = {
  revoked: cluster.signToken({ id: "revoked" }),
  reused: cluster.signToken({ id: "reused" }),
};
await sleep(2000);
const tryWrite = async (name, authToken) =>
  (await cluster.runSql(node, name, "CREATE TABLE IF NOT EXISTS item (label)", { authToken }))
    .status;

// A node that refuses these requests because of its clock has no defect.
const revocation = await cluster.sendAdmin(node, "POST", "/databases/revoked/revoke-tokens", {});
const laterStatus = await tryWrite("revoked", cluster.signToken({ id: "revoked" }));
const revokedStatus = await tryWrite("revoked", earlierTokens.revoked);
const deletion = await cluster.sendAdmin(node, "DELETE", "/databases/reused");
await cluster.sendAdmin(node, "PUT", "/databases/reused", {});
const reusedStatus = await tryWrite("reused", earlierTokens.reused);
reportVerdict(
  (revocation.status === 200 && (revokedStatus !== 401 || laterStatus !== 200)) ||
    (deletion.status < 300 && reusedStatus !== 401),
  `offset ${offsetMs} ms: write with the revoked token ${revokedStatus}, with a later token ${laterStatus}; the deleted database's token on the name's next database ${reusedStatus}`,
);
