// In a database that 0.1.0 created and 0.2.0 wrote to, the first query after the upgrade must use an
// index on lower() of text. It waits for exactly one commit, which records the index's check.
// Bug id: sql-17.
import { getReleasePath, reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const QUERY = "SELECT * FROM person WHERE lower(email) = 'a'";
const WRITES = [
  "INSERT INTO person VALUES (hex(randomblob(8)))",
  "BEGIN",
  "DELETE FROM person",
  "ROLLBACK",
  "BEGIN IMMEDIATE",
  "COMMIT",
  "VACUUM",
  // A bulk commit.
  "INSERT INTO person VALUES (hex(zeroblob(300000)))",
  "DELETE FROM person WHERE length(email) > 100",
];
const cluster = await ManualCluster.start();
const initialToken = await loadFixture(
  cluster,
  "text-index-is-used-at-once",
  async (node) => {
    await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
    await cluster.requireSql(node, "shop", [
      "CREATE TABLE person(email TEXT)",
      "CREATE INDEX person_email ON person(lower(email))",
    ]);
    await cluster.requireSql(node, "shop", WRITES);
    await cluster.stopNode(node);
    await cluster.startNode(Object.assign(node, { binary: getReleasePath("0.2.0") }));
    return (await cluster.requireSql(node, "shop", WRITES)).token;
  },
  { release: "0.1.0", settings: { max_write_set_memory_bytes: "256KiB" } },
);
const node = await cluster.addNode("a", "us");
// A read's token names the commit that it saw, and ends with that commit's number.
const countCommits = ({ token }) =>
  parseInt(token.slice(-16), 16) - parseInt(initialToken.slice(-16), 16);
const firstCount = countCommits(await cluster.requireSql(node, "shop", QUERY));
const second = await cluster.requireSql(node, "shop", [QUERY, `EXPLAIN QUERY PLAN ${QUERY}`]);
const plan = second.rows[1][0].at(-1);
reportVerdict(
  !plan.includes("person_email") || firstCount !== 1 || countCommits(second) !== 1,
  `plan: ${plan}; commits after each request: ${firstCount}, ${countCommits(second)}; expected 1, 1`,
);
