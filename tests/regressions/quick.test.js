import assert from "node:assert/strict";
import { test } from "node:test";

import { findVerdictError, parseVerdict, registerScripts, runScript } from "./support/runner.js";

test("a verdict needs both its exit code and its last line", () => {
  assert.equal(parseVerdict(0, "detail\nPASS: 3 rows\n"), "pass");
  assert.equal(parseVerdict(1, "FAIL: 2 rows\n"), "fail");
  assert.equal(parseVerdict(1, ""), "harness error");
  assert.equal(parseVerdict(0, "detail\n"), "harness error");
  assert.equal(parseVerdict(2, "FAIL: 2 rows\n"), "harness error");
});

test("only the script of an intermittent bug may both pass and fail", () => {
  const listAccepted = (kind) =>
    ["pass", "fail", "harness error"].filter((verdict) => !findVerdictError(verdict, kind));
  assert.deepEqual(listAccepted({}), ["pass"]);
  assert.deepEqual(listAccepted({ isOpen: true }), ["fail"]);
  assert.deepEqual(listAccepted({ isOpen: true, isIntermittent: true }), ["pass", "fail"]);
});

test("no script passes after a crash of its node", async () => {
  const buildUrl = (fileName) => new URL(`support/${fileName}`, import.meta.url);
  for (const startNode of [
    "(await harness.startCluster()).nodes[0].pid",
    '(await (await ManualCluster.start()).addNode("a", "us")).process.pid',
  ]) {
    for (const [signal, state, expectedVerdict] of [
      ["SIGKILL", "reaped", "pass"],
      ["SIGABRT", "reaped", "harness error"],
      ["SIGABRT", "zombie", "harness error"],
    ]) {
      const script = `import fs from "node:fs";
        import * as harness from "${buildUrl("harness.js")}";
        import { ManualCluster } from "${buildUrl("ops_cluster.js")}";
        const pid = ${startNode};
        process.kill(pid, "${signal}");
        const readState = () => fs.promises.readFile(\`/proc/\${pid}/stat\`, "utf8").catch(() => "");
        ${state === "zombie" ? "try { while (!fs.readFileSync(`/proc/${pid}/stat`, 'utf8').includes(') Z ')); } catch {}" : "while (await readState());"}
        harness.reportVerdict(false, "no symptom");`;
      const { verdict, output } = await runScript("--input-type=module", "--eval", script);
      assert.equal(verdict, expectedVerdict, output);
      assert.equal(output.includes(signal), signal !== "SIGKILL", output);
    }
  }
});

// `make test` does not build the previous release, so a script that needs it must fail even where it exists.
process.env.PREVIOUS_WAKEDB = "previous-release-requires-test-slow";
registerScripts(["quick"]);
