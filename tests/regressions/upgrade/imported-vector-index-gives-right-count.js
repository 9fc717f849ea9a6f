// A libSQL vector index that 0.1.0 imported must not cause wrong results after the upgrade.
// CONTROL=1 imports the file without the index.
// Bug id: known-07.
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict, requirePackage } from "../support/harness.js";
import "../support/known_support.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const filePath = path.join(cluster.directory, "movies.db");
const fileClient = requirePackage("@libsql/client").createClient({ url: `file:${filePath}` });
await fileClient.executeMultiple(`CREATE TABLE movies (title TEXT, embedding F32_BLOB(2));
  ${IS_CONTROL ? "" : "CREATE INDEX similar ON movies (libsql_vector_idx(embedding));"}
  INSERT INTO movies VALUES ('a', vector('[1, 2]')), ('b', vector('[3, 4]'));`);
fileClient.close();

await loadFixture(
  cluster,
  "imported-vector-index-gives-right-count",
  async (node) => {
    await cluster.requireAdmin(node, "POST", "/databases/films/import", fs.readFileSync(filePath));
  },
  { release: "0.1.0", usesCurrentRelease: IS_CONTROL },
);
const node = await cluster.addNode("a", "us");

const response = await cluster.runSql(node, "films", [
  "SELECT count(*) FROM movies",
  "SELECT title FROM movies",
]);
const count = response.rows[0]?.[0][0];
const verification = await cluster.sendAdmin(node, "POST", "/databases/films/verify", {});
const namesIndex = count === undefined && response.text.includes("similar");
reportVerdict(
  Number(count) !== 2 && !namesIndex,
  `count(*)=${count}, scanned rows=${response.rows[1]?.length}, query ${response.status}, verify ${verification.status}`,
);
