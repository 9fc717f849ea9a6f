// Streams create temporary tables at about the time when their idle databases start to sleep. CONTROL=1 keeps the databases awake.
// Bug id: core-11.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";

const {
  nodes: [node],
} = await startCluster({ nodeFlags: IS_CONTROL ? [] : ["--idle-timeout=200ms"] });
const names = Array.from({ length: 300 }, (_, index) => `shop${index}`),
  deadline = Date.now() + 40000;
for (const name of names) await sendAdmin(node, "PUT", `/databases/${name}`, {});
let streamCount = 0;
const failures = [];
await Promise.all(
  names.map(async (name) => {
    while (Date.now() < deadline && failures.length === 0) {
      await sleep(200 + 300 * Math.random());
      const created = await runPipeline(node, name, "CREATE TEMP TABLE scratch(value)", {
        keepOpen: true,
      });
      if (created.status !== 200) continue;
      ++streamCount;
      const startTime = Date.now();
      await runPipeline(node, name, "PRAGMA user_version = 1");
      const writeMs = Date.now() - startTime;
      const read = await runPipeline(node, name, "SELECT * FROM scratch", { baton: created.baton });
      if (read.status !== 200)
        failures.push(
          `another client's write took ${writeMs} ms, and the stream then got ${read.status} ${read.json?.code}`,
        );
    }
  }),
);
reportVerdict(
  failures.length > 0,
  `${failures.length} of ${streamCount} streams lost their temporary table. ${failures[0] ?? ""}`,
);
