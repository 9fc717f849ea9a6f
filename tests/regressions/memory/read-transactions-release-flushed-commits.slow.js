// Open read transactions of 60 databases each keep a flushed log tail of 4 MB. Another database must still wake
// and write. CONTROL=1 opens no transaction.
// Bug id: known-04.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";
import { createDatabase, readMemoryMib } from "../support/stress_common.js";

const [node] = (
  await startCluster({ memoryLimit: "256MiB", nodeFlags: ["--idle-transaction-timeout=10m"] })
).nodes;
await createDatabase(node, "other", ["CREATE TABLE t (x)"]);
await sendAdmin(node, "POST", "/databases/other/sleep", {});

let refusalCount = 0;
async function executeWithRetries(name, sql, options) {
  for (let attempt = 0; attempt < 5; attempt++, refusalCount++, await sleep(200))
    if ((await runPipeline(node, name, sql, options)).status === 200) return true;
  return false;
}
let writtenCount = 0;
for (let isWritten = true; isWritten && writtenCount < 60; writtenCount += isWritten) {
  const name = `tenant${writtenCount}`;
  await sendAdmin(node, "PUT", `/databases/${name}`, {});
  isWritten = await executeWithRetries(name, "CREATE TABLE t (x)");
  for (let index = 0; index < 22 && isWritten; index++) {
    if (index === 10 && !IS_CONTROL)
      await executeWithRetries(name, ["BEGIN", "SELECT count(*) FROM t"], { keepOpen: true });
    isWritten = await executeWithRetries(name, "INSERT INTO t VALUES (randomblob(200000))");
  }
}
const { status } = await runPipeline(node, "other", "INSERT INTO t VALUES (randomblob(500000))");
reportVerdict(
  status !== 200 || writtenCount < 60,
  `${writtenCount} of 60 databases were written with ${refusalCount} refusals, and the other database got ${status} at ${readMemoryMib(node.pid)} MiB resident`,
);
