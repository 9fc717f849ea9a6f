import assert from "node:assert/strict";
import { test } from "node:test";

import { parseVerdict, registerScripts } from "./support/runner.js";

test("a verdict needs both its exit code and its last line", () => {
  assert.equal(parseVerdict(0, "detail\nPASS: 3 rows\n"), "pass");
  assert.equal(parseVerdict(1, "FAIL: 2 rows\n"), "fail");
  assert.equal(parseVerdict(1, ""), "harness error");
  assert.equal(parseVerdict(0, "detail\n"), "harness error");
  assert.equal(parseVerdict(2, "FAIL: 2 rows\n"), "harness error");
});

// `make test` does not build the previous release, so a script that needs it must fail even where it exists.
process.env.PREVIOUS_WAKEDB = "previous-release-requires-test-slow";
registerScripts("quick");
