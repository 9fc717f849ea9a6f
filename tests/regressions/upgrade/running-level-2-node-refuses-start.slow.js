// This release must not start beside a node of format level 2, nor disturb it. After that node has crashed,
// it must open its data, and raise the level so that the node cannot return.
import { PREVIOUS_WAKEDB, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const readRefusal = (start) =>
  start.then(
    () => "started",
    ({ message }) => message,
  );
const oldNode = await cluster.addNode("a", "us", {
  binary: PREVIOUS_WAKEDB,
  settings: { max_format_level: 2 },
});
await cluster.requireAdmin(oldNode, "PUT", "/databases/db", {});
const refusal = await readRefusal(cluster.addNode("b", "us"));
const settingRefusal = await readRefusal(
  cluster.addNode("c", "us", { settings: { max_format_level: 2 } }),
);
await cluster.requireSql(oldNode, "db", "CREATE TABLE item AS SELECT 'kept'");
await cluster.stopNode(oldNode, "SIGKILL");
const { rows } = await cluster.requireSql(
  await cluster.addNode("b", "us"),
  "db",
  "SELECT * FROM item",
);
const returnRefusal = await readRefusal(cluster.startNode(oldNode));
reportVerdict(
  !refusal.includes("first upgrade every node to release 0.3.0") ||
    !settingRefusal.includes("max_format_level must be at least 3") ||
    String(rows[0]) !== "kept" ||
    !returnRefusal.includes("already uses format level 5"),
  `${[refusal, settingRefusal, rows[0], returnRefusal].map((text) => String(text).slice(-250)).join("; ")}`,
);
