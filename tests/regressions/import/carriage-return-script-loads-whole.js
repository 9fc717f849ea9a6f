// A script with CR line ends must load completely or fail, in the import and in the shell.
// Bug id: known-38.
import { spawnSync } from "node:child_process";
import {
  IS_CONTROL,
  WAKEDB,
  reportVerdict,
  runPipeline,
  sendAdmin,
  startCluster,
} from "../support/harness.js";

const [node] = (await startCluster()).nodes;
const input = ["CREATE TABLE item (label);", "-- rows", "INSERT INTO item VALUES ('a');", ""].join(
  IS_CONTROL ? "\n" : "\r",
);
await sendAdmin(node, "PUT", "/databases/piped", {});
const silentLosses = [];
for (const [name, args] of [
  ["imported", ["db", "import", "imported", "-"]],
  ["piped", ["shell", "piped"]],
]) {
  const { status } = spawnSync(WAKEDB, [...args, "--url", node.url], {
    input,
    env: { PATH: process.env.PATH },
  });
  if (
    status === 0 &&
    (await runPipeline(node, name, "SELECT count(*) FROM item")).rows[0]?.[0][0] !== "1"
  )
    silentLosses.push(name);
}
reportVerdict(silentLosses.length > 0, `exit code 0 with missing rows: [${silentLosses}]`);
