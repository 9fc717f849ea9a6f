// Forks a database under writes at a timestamp 60 ms ahead of the node's clock, as from a machine whose
// clock leads by that much. Either a 400 or the state at that time is correct. CONTROL=1 uses 60 ms ago.
// Bug id: backup-06.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";
import { requireAdmin, requireSql } from "../support/backup_store.js";

const cluster = await startCluster({ profile: "standard" });
const [node] = cluster.nodes;
await requireAdmin(node, "PUT", "/databases/shop", {});
await requireSql(node, "shop", "CREATE TABLE orders (id INTEGER PRIMARY KEY)");
const writes = [];
let isWriting = true;
for (let writerIndex = 0; writerIndex < 8; ++writerIndex) {
  (async () => {
    while (isWriting) {
      const response = await runPipeline(
        node,
        "shop",
        "INSERT INTO orders DEFAULT VALUES RETURNING id",
      );
      if (response.status === 200)
        writes.push({ id: Number(response.rows[0][0][0]), acknowledgementTime: Date.now() });
    }
  })();
}
await sleep(500);

const ATTEMPT_COUNT = 12;
let wrongCount = 0;
for (let index = 0; index < ATTEMPT_COUNT; ++index) {
  const targetTime = Date.now() + (IS_CONTROL ? -60 : 60);
  const body = { fork_from: { database: "shop", timestamp: new Date(targetTime).toISOString() } };
  const readMaxId = async (name) =>
    Number((await requireSql(node, name, "SELECT max(id) FROM orders")).rows[0][0][0]);
  const response = await sendAdmin(node, "PUT", `/databases/first-${index}`, body);
  if (response.status === 400) continue;
  if (response.status !== 201) throw new Error(`fork: ${response.status} ${response.text}`);
  await requireAdmin(node, "PUT", `/databases/second-${index}`, body);
  const [firstId, secondId] = [
    await readMaxId(`first-${index}`),
    await readMaxId(`second-${index}`),
  ];
  const acknowledgedId = Math.max(
    ...writes.filter((write) => write.acknowledgementTime < targetTime).map((write) => write.id),
  );
  if (firstId === secondId && firstId >= acknowledgedId) continue;
  ++wrongCount;
  console.log(
    `${body.fork_from.timestamp}: the fork ends at row ${firstId}, a later fork at ${secondId}; row ${acknowledgedId} was acknowledged before that time`,
  );
}
isWriting = false;
reportVerdict(
  wrongCount > 0,
  `${wrongCount} of ${ATTEMPT_COUNT} forks lack commits at or before their timestamp`,
);
