// An import checks a NOCASE index with one serial GET per row once the index exceeds the cache, and fails at write_statement_timeout.
// The script lowers that from 30 min to 90 s. CONTROL=1 makes the index BINARY.
// Bug id: ops-30.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  profile: "standard",
  settings: { memory_limit: "512MiB", write_statement_timeout: "90s" },
});
const node = await cluster.addNode("us-1", "us");
const file = path.join(cluster.directory, "shop.db");
execFileSync("sqlite3", [
  file,
  `PRAGMA journal_mode = OFF;
   CREATE TABLE users (id INTEGER PRIMARY KEY, email TEXT);
   WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r LIMIT 3000000)
   INSERT INTO users SELECT i, hex(randomblob(16)) || '@example.com' FROM r;
   CREATE UNIQUE INDEX users_email ON users (email COLLATE ${IS_CONTROL ? "BINARY" : "NOCASE"})`,
]);
const startTime = Date.now();
const result = await cluster.runCli(node, "import", "shop", file);
reportVerdict(
  result.exitCode !== 0,
  `import of ${fs.statSync(file).size} bytes: exit code ${result.exitCode} after ${Date.now() - startTime} ms ${result.stderr}`,
);
