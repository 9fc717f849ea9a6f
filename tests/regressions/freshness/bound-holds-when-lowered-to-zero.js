// B5, F1: inside a transaction, a read's nonzero staleness bound is silently ignored once something
// else lowers the request's bound to 0. The control sends each bounded read alone, with an old token.
// Bug id: core-22.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const BOUNDED_READ = "/*+ max_staleness_ms=100 */ SELECT count(*) FROM t";
const cluster = await ManualCluster.start({ usesAuthentication: true });
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop");
await cluster.requireSql(node, "shop", "CREATE TABLE t(x)");

const staleCases = [];
for (const [name, otherStatements, issuerLeadSeconds] of [
  ["beside a statement without a hint", ["SELECT 1"], 0],
  ["with a token whose issuer's clock is 5 s ahead", [], 5],
]) {
  const iat = Math.floor(Date.now() / 1000) + (IS_CONTROL ? 0 : issuerLeadSeconds);
  const authToken = cluster.signToken({ id: "shop", iat });
  const first = await cluster.requireSql(node, "shop", ["BEGIN", BOUNDED_READ], {
    authToken,
    keepOpen: true,
  });
  await cluster.requireSql(node, "shop", "INSERT INTO t VALUES (1)");
  await sleep(2000);
  const statements = [BOUNDED_READ, ...(IS_CONTROL ? [] : otherStatements)];
  const second = await cluster.runSql(node, "shop", statements, { authToken, baton: first.baton });
  if (!second.text.includes("older than max_staleness_ms=100")) staleCases.push(name);
}
reportVerdict(
  staleCases.length > 0,
  `${staleCases.length} of 2 reads with a bound of 100 ms were not refused 2 s after a write: ${staleCases.join("; ")}`,
);
