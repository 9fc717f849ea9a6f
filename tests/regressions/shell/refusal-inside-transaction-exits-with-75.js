// A script of `wakedb shell` that is refused after BEGIN or a PRAGMA exits with 1, not 75, although
// it has committed nothing. CONTROL=1 sends the refused write as the first statement.
// Bug id: client-29.
import { spawnSync } from "node:child_process";

import { runStatements, waitUntilServing } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  startCluster,
  WAKEDB,
} from "../support/harness.js";

const nodeFlags = ["--request-timeout=2s", "--idle-transaction-timeout=60s"];
const [owner] = (await startCluster({ nodeFlags })).nodes;
await sendAdmin(owner, "PUT", "/databases/shop", {});
// On a busy machine, the first wake can exceed request_timeout.
await waitUntilServing(owner, "shop");
await runStatements(owner, "shop", "CREATE TABLE orders (id)");
await runPipeline(owner, "shop", "BEGIN IMMEDIATE", { keepOpen: true });

const write = "INSERT INTO orders VALUES (1);";
const scripts = IS_CONTROL ? [[write]] : [[`BEGIN; ${write} COMMIT;`], ["--migration", write]];
const exitCodes = scripts.map((script) => {
  const { status, stderr } = spawnSync(WAKEDB, ["shell", "--url", owner.url, "shop", ...script], {
    env: {},
    encoding: "utf8",
    timeout: 60000,
  });
  if (status === null) throw new Error(`the shell did not exit: ${stderr}`);
  console.log(stderr.trim());
  return status;
});
reportVerdict(
  exitCodes.some((exitCode) => exitCode !== 75),
  `exit codes while another transaction has the write lock: ${exitCodes}, expected 75`,
);
