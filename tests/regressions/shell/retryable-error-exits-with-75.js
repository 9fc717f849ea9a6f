// `wakedb shell NAME SQL` exits with 1, not 75, when its first request is refused and nothing has taken effect.
// CONTROL=1 runs `wakedb db show` against the same closed port.
// Bug id: client-15.
import { spawnSync } from "node:child_process";

import { findFreePort, IS_CONTROL, reportVerdict, WAKEDB } from "../support/harness.js";

const command = IS_CONTROL ? ["db", "show", "shop"] : ["shell", "shop", "SELECT 1"];
const { status, stderr } = spawnSync(
  WAKEDB,
  [...command, "--url", `http://127.0.0.1:${await findFreePort()}`],
  { env: {}, encoding: "utf8", timeout: 60000 },
);
if (status === null) throw new Error(`the command did not exit: ${stderr}`);
reportVerdict(status !== 75, `exit code ${status}: ${stderr.trim()}`);
