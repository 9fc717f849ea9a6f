// A DELETE without purge must be restorable or refused, at every format level.
// Bug id: known-02.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";

const [node] = (await startCluster({ nodeFlags: IS_CONTROL ? [] : ["--max-format-level=3"] }))
  .nodes;
await sleep(2000);
await sendAdmin(node, "PUT", "/databases/shop", {});
await runPipeline(node, "shop", ["CREATE TABLE item (label)", "INSERT INTO item VALUES ('kept')"]);
const deletion = await sendAdmin(node, "DELETE", "/databases/shop");
const undeletion =
  deletion.status < 300 ? await sendAdmin(node, "POST", "/databases/shop/undelete", {}) : undefined;
const read = await runPipeline(node, "shop", "SELECT label FROM item");
reportVerdict(
  read.rows[0]?.[0]?.[0] !== "kept",
  `DELETE ${deletion.status}, undelete ${undeletion?.status}, read ${read.status}`,
);
