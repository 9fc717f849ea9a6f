// MinIO answers its running requests with HTTP 499 when it stops on SIGTERM. Clients must get a retryable status.
// CONTROL=1 stops MinIO with SIGKILL.
// Bug id: ops-31.
import { once } from "node:events";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { createMinioCluster, startMinio } from "../support/minio_server.js";

let minio = await startMinio();
const cluster = createMinioCluster();
const node = await cluster.addNode("us-1", "us");
const names = Array.from({ length: 32 }, (_, index) => `shop-${index}`);
for (const name of names) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, "CREATE TABLE orders (total)");
}
let isRunning = true;
const violations = [];
const clients = names.map(async (name) => {
  while (isRunning) {
    for (const [kind, response] of [
      ["write", await cluster.runSql(node, name, "INSERT INTO orders VALUES (1)")],
      ["sleep", await cluster.sendAdmin(node, "POST", `/databases/${name}/sleep`, {})],
    ]) {
      if (![200, 429, 503, 504].includes(response.status))
        violations.push(`${kind}: ${response.status} ${response.text}`);
    }
  }
});
let restartCount = 0;
for (; restartCount < 5 && violations.length === 0; ++restartCount) {
  await sleep(3000);
  minio.kill(IS_CONTROL ? "SIGKILL" : "SIGTERM");
  await once(minio, "exit");
  minio = await startMinio();
}
isRunning = false;
await Promise.all(clients);
reportVerdict(
  violations.length > 0,
  `${violations.length} requests failed with another status than 429, 503 or 504 in ${restartCount} restarts ${violations.sort().at(-1) ?? ""}`,
);
