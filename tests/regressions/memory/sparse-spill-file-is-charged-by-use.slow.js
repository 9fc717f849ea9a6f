// A transaction that spills is charged for the highest offset of its sparse spill file, which is the size of the database.
// If data_dir has less free space than that, the transaction gets 429 on every retry, however little it writes.
// The script runs itself under `unshare` to give data_dir a tmpfs of its own. CONTROL=1 runs the same transaction on a small database.
// Bug id: stress-07.
import { execFileSync, spawnSync } from "node:child_process";
import fs from "node:fs";
import {
  createTemporaryDirectory,
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sleep,
  startCluster,
} from "../support/harness.js";
import { createDatabase, MIB } from "../support/stress_common.js";

if (!process.env.IS_IN_NAMESPACE) {
  if (spawnSync("unshare", ["-Urm", "true"]).status !== 0)
    throw new Error("`unshare -Urm` is not available");
  process.exit(
    spawnSync("unshare", ["-Urm", process.execPath, process.argv[1]], {
      stdio: "inherit",
      env: { ...process.env, IS_IN_NAMESPACE: "1" },
    }).status ?? 2,
  );
}
const DATA_DIR_MIB = 1024;
const DATABASE_MIB = IS_CONTROL ? 100 : 1000;
const TRANSACTION_MIB = 150;
const dataDirectory = createTemporaryDirectory();
execFileSync("mount", ["-t", "tmpfs", "-o", `size=${DATA_DIR_MIB}m`, "tmpfs", dataDirectory]);
process.prependListener("exit", () => spawnSync("umount", ["-l", dataDirectory]));
const [node] = (
  await startCluster({ memoryLimit: "2GiB", nodeFlags: [`--data-dir=${dataDirectory}`] })
).nodes;
const insert = (sizeMib) =>
  `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ${sizeMib}) INSERT INTO t SELECT zeroblob(${MIB}) FROM n`;
await createDatabase(node, "tenant", ["CREATE TABLE t(x)"]);
for (let sizeMib = 0; sizeMib < DATABASE_MIB; sizeMib += 50) {
  const response = await runPipeline(node, "tenant", insert(50));
  if (response.status !== 200 || response.errors[0])
    throw new Error(`filling the database returned ${response.status}: ${response.text}`);
}

let peakUsedMib = 0;
setInterval(() => {
  const { blocks, bavail, bsize } = fs.statfsSync(dataDirectory);
  peakUsedMib = Math.max(peakUsedMib, Math.round(((blocks - bavail) * bsize) / MIB));
}, 5);
let response;
let attemptCount = 0;
for (; attemptCount < 5 && response?.status !== 200; await sleep(1000)) {
  response = await runPipeline(node, "tenant", insert(TRANSACTION_MIB));
  console.log(
    `attempt ${++attemptCount}: ${response.status} ${response.status === 200 ? "" : response.text}`,
  );
}
reportVerdict(
  response.status !== 200 || Boolean(response.errors[0]),
  `a transaction of ${TRANSACTION_MIB} MiB on a database of ${DATABASE_MIB} MiB got ${response.status} at attempt ${attemptCount}; ` +
    `data_dir used at most ${peakUsedMib} of ${DATA_DIR_MIB} MiB`,
);
