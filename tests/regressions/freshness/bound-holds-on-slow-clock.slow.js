// A replica measures a staleness bound on its own clock. With a clock that is 8% slow, which the guarantees allow,
// a cut-off replica must serve no read beyond its bound. CONTROL=1 runs its clock at the normal rate.
// Bug id: core-15.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { startTcpProxy } from "../support/core_cluster.js";
import {
  IS_CONTROL,
  WAKEDB,
  findFreePort,
  reportVerdict,
  sleep,
  waitUntil,
} from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const BOUND_MS = 10000;
const CLOCK_RATE = IS_CONTROL ? 1 : 0.92;
const PRELOAD_SOURCE = `
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>
static void ScaleTime(struct timespec* time, long double factor) {
  const long long total_ns = (time->tv_sec * 1e9L + time->tv_nsec) * factor;
  *time = (struct timespec){total_ns / 1000000000, total_ns % 1000000000};
}
static struct timespec start_time;
__attribute__((constructor)) static void ReadStartTime(void) {
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &start_time);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  if (syscall(SYS_clock_gettime, clock, time) != 0) return -1;
  if (clock == CLOCK_BOOTTIME || clock == CLOCK_MONOTONIC) ScaleTime(time, ${CLOCK_RATE});
  // Linux derives all clocks from one counter.
  if (clock == CLOCK_REALTIME && start_time.tv_sec != 0) {
    time->tv_sec -= start_time.tv_sec;
    ScaleTime(time, ${CLOCK_RATE});
    time->tv_sec += start_time.tv_sec;
  }
  return 0;
}
int timerfd_settime(int descriptor, int flags, const struct itimerspec* schedule, struct itimerspec* previous) {
  struct itimerspec scaled = *schedule;
  ScaleTime(&scaled.it_value, 1.0L / ${CLOCK_RATE});
  return syscall(SYS_timerfd_settime, descriptor, flags, &scaled, previous);
}`;

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const libraryPath = path.join(cluster.directory, "preload.so");
const launcherPath = path.join(cluster.directory, "launcher");
execFileSync("cc", ["-shared", "-fPIC", "-o", libraryPath, "-xc", "-"], { input: PRELOAD_SOURCE });
fs.writeFileSync(launcherPath, `#!/bin/sh\nLD_PRELOAD='${libraryPath}' exec '${WAKEDB}' "$@"\n`, {
  mode: 0o755,
});
const peerPort = await findFreePort();
const peerProxy = await startTcpProxy(peerPort);
const storeProxy = await startTcpProxy(cluster.storePort);
const primary = await cluster.addNode("us-1", "us", {
  settings: {
    peer_listen: `127.0.0.1:${peerPort}`,
    advertise_peer_address: `127.0.0.1:${peerProxy.port}`,
  },
});
const replica = await cluster.addNode("eu-1", "eu", {
  binary: launcherPath,
  settings: { store_endpoint: `http://127.0.0.1:${storeProxy.port}` },
});
await cluster.requireAdmin(primary, "PUT", "/databases/shop", { primary_region: "us" });
await cluster.requireSql(primary, "shop", [
  "CREATE TABLE counter (value)",
  "INSERT INTO counter VALUES (1)",
]);
const readCounter = () =>
  cluster.runSql(replica, "shop", "SELECT value FROM counter", {
    headers: { "wakedb-max-staleness-ms": `${BOUND_MS}` },
    timeoutMs: 1000,
  });
await waitUntil(
  async () => (await readCounter()).headers.get("wakedb-served-by")?.includes("replica"),
  30000,
  "the replica serves the read",
);
await sleep(500);

peerProxy.cut();
storeProxy.cut();
await cluster.requireSql(primary, "shop", "UPDATE counter SET value = 2");
const acknowledgementTime = performance.now();
let maxStalenessMs = 0;
for (let ageMs = 0; ageMs < 1.2 * BOUND_MS; ageMs = performance.now() - acknowledgementTime) {
  if ((await readCounter()).rows[0]?.[0][0] === "1") maxStalenessMs = ageMs;
  await sleep(20);
}
if (maxStalenessMs === 0) throw new Error("the cut-off replica served no read");
reportVerdict(
  maxStalenessMs > BOUND_MS,
  `a read with max_staleness_ms=${BOUND_MS} missed a write acknowledged ${Math.round(maxStalenessMs)} ms before it was sent`,
);
