// A name is reused as soon as its database has expired, and a token that is issued after that response must open it.
// CONTROL=1 waits 2.5 s before it issues the token.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const DATABASE_COUNT = 6;
const cluster = await ManualCluster.start({ usesAuthentication: true });
const node = await cluster.addNode("us-1", "us");

async function reuseName(index) {
  const name = `shop${index}`;
  const adminPath = `/databases/${name}`;
  const expiryTime = new Date(Date.now() + 3000 + 170 * index).toISOString();
  await cluster.requireAdmin(node, "PUT", adminPath, { expires_at: expiryTime });
  await waitUntil(
    async () => (await cluster.sendAdmin(node, "PUT", adminPath, {})).status === 201,
    180000,
    `${name} has expired`,
  );
  if (IS_CONTROL) await sleep(2500);
  const authToken = cluster.signToken({ id: name });
  const { status, text } = await cluster.runSql(node, name, "SELECT 1", { authToken });
  if (status !== 200 && status !== 401) throw new Error(`${name}: ${status} ${text}`);
  return status;
}

const statuses = await Promise.all(
  Array.from({ length: DATABASE_COUNT }, (_, index) => reuseName(index)),
);
reportVerdict(statuses.includes(401), `the new tokens got ${statuses}`);
