// Checks a recorded history. See docs/history-checker.md.

import { parseArgs } from "node:util";
import { parseCount } from "../support.js";
import { REQUIRED_COUNTERS } from "./coverage.js";
import { checkHistoryFile } from "./report.js";
import { DEFAULT_RETENTION_PERIOD_S } from "./time-limits.js";

const { values: flags } = parseArgs({
  options: {
    input: { type: "string", default: "history.jsonl" },
    require: { type: "string", default: Object.keys(REQUIRED_COUNTERS).join() },
    "retention-period-s": { type: "string", default: String(DEFAULT_RETENTION_PERIOD_S) },
  },
});
const { isPassed } = await checkHistoryFile(flags.input, flags.require.split(","), {
  periodMs: parseCount(flags, "retention-period-s") * 1000,
});
process.exitCode = isPassed ? 0 : 1;
