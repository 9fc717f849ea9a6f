// SIGSTOP and a preloaded library imitate a paused virtual machine. CONTROL=1 lets its clocks count the pause.
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "./harness.js";
import { buildPreloadLauncher } from "./known_support.js";
import { ManualCluster } from "./ops_cluster.js";

/** Reports whether a primary that resumes after a takeover serves a stale linearizable read. Its monotonic clocks stand still. */
export async function checkResumedPrimary({ pausesWallClock, sendsRequestTime }) {
  const cluster = await ManualCluster.start({ profile: "standard" });
  const pausedTimePath = path.join(cluster.directory, "paused-time");
  fs.writeFileSync(pausedTimePath, Buffer.alloc(8));
  const pausedNode = await cluster.addNode("us-1", "us", {
    binary: buildPreloadLauncher({
      PAUSED_TIME_PATH: pausedTimePath,
      ...(pausesWallClock && { PAUSES_WALL_CLOCK: 1 }),
    }),
  });
  await cluster.requireAdmin(pausedNode, "PUT", "/databases/shop", {});
  await cluster.requireSql(pausedNode, "shop", [
    "CREATE TABLE counter (value)",
    "INSERT INTO counter VALUES (1)",
  ]);
  const otherNode = await cluster.addNode("us-2", "us");
  await sleep(2000);
  const sendReads = () =>
    Promise.all(
      Array.from({ length: 8 }, () =>
        cluster.runSql(pausedNode, "shop", "SELECT value FROM counter", {
          headers: sendsRequestTime ? { "Wakedb-Request-Time-Ms": Date.now() } : {},
        }),
      ),
    );
  if (!(await sendReads())[0].headers.get("wakedb-served-by").includes("us-1"))
    throw new Error("us-1 is not the primary");

  pausedNode.process.kill("SIGSTOP");
  await sleep(20);
  const pauseStartNs = process.hrtime.bigint();
  await waitUntil(
    async () =>
      (await cluster.runSql(otherNode, "shop", "UPDATE counter SET value = 2")).status === 200,
    60000,
    "the other node commits",
  );
  await sleep(1000);
  const pendingReads = sendReads();
  await sleep(500);
  const pausedNs = process.hrtime.bigint() - pauseStartNs;
  if (!IS_CONTROL)
    fs.writeFileSync(pausedTimePath, new Uint8Array(BigInt64Array.of(pausedNs).buffer), {
      flag: "r+",
    });
  pausedNode.process.kill("SIGCONT");
  const outcomes = (await pendingReads).map(
    (response) => response.rows[0]?.[0][0] ?? `status ${response.status}`,
  );
  reportVerdict(
    outcomes.includes("1"),
    `after a pause of ${pausedNs / 1000000n} ms and an acknowledged write of 2, linearizable reads returned [${outcomes}]`,
  );
}
