// Checks a recorded history. See docs/history-checker.md.

import { parseArgs } from "node:util";
import { REQUIRED_COUNTERS } from "./coverage.js";
import { checkHistoryFile } from "./report.js";

const { values: flags } = parseArgs({
  options: {
    input: { type: "string", default: "history.jsonl" },
    require: { type: "string", default: Object.keys(REQUIRED_COUNTERS).join() },
  },
});
const { isPassed } = await checkHistoryFile(flags.input, flags.require.split(","));
process.exitCode = isPassed ? 0 : 1;
