// A request is forwarded to its stream's paused node and gets 504. The stream continues on another node.
// When the paused node resumes, it executes the old request, which overwrites the stream's later write.
// Bug id: client-21.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const STREAM_COUNT = 32;
// With larger requests, the resumed node takes longer to read to the end of the closed peer connection.
const PADDING = " ".repeat(8000);
const cluster = await startCluster({ nodesPerRegion: 2 });
const {
  owner,
  others: [streamNode],
} = await createDatabase(cluster, "shop", ["CREATE TABLE orders (id INTEGER PRIMARY KEY, state)"]);
const batons = [];
for (let index = 0; index < STREAM_COUNT; index++) {
  const { baton } = await runPipeline(streamNode, "shop", "SELECT 1", { keepOpen: true });
  batons.push(
    (
      await runPipeline(owner, "shop", `INSERT INTO orders VALUES (${index}, 'new')`, {
        baton,
        keepOpen: true,
      })
    ).baton,
  );
}

if (!IS_CONTROL) process.kill(streamNode.pid, "SIGSTOP");
await Promise.all(
  batons.map(async (baton, index) => {
    const setState = async (state) => {
      const response = await runPipeline(
        owner,
        "shop",
        `UPDATE orders SET state = '${state}' WHERE id = ${index}${PADDING}`,
        { baton, keepOpen: true },
      );
      baton = response.baton ?? baton;
      if (index === 0)
        console.log(`state=${state}: ${response.status} ${response.json?.code ?? ""}`);
      return response.status;
    };
    await setState("paid");
    await waitUntil(async () => (await setState("shipped")) === 200, 30000, "the stream continues");
  }),
);
process.kill(streamNode.pid, "SIGCONT");
await sleep(3000);
const [[[revertedCount]]] = await runStatements(owner, "shop", [
  "SELECT count(*) FROM orders WHERE state != 'shipped'",
]);
reportVerdict(
  revertedCount !== "0",
  `${revertedCount} of ${STREAM_COUNT} acknowledged writes were overwritten by an earlier request of their stream`,
);
