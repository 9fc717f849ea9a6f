// generate_series applies LIMIT although it leaves ORDER BY to SQLite's sorter.
// CONTROL=1 uses the one ORDER BY that it consumes.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  startCluster,
} from "../support/harness.js";

const EXPECTED_VALUES = "10,9,8";
const queries = IS_CONTROL
  ? ["SELECT value FROM generate_series(1, 10) ORDER BY value DESC LIMIT 3"]
  : [
      "SELECT value FROM generate_series(1, 10) ORDER BY rowid DESC LIMIT 3",
      "SELECT value FROM generate_series(1, 10) ORDER BY step, value DESC LIMIT 3",
      "SELECT value FROM generate_series(1) WHERE value <= 10 ORDER BY value DESC LIMIT 3",
    ];

const [node] = (await startCluster()).nodes;
await sendAdmin(node, "PUT", "/databases/shop", {});
const { errors, rows, text } = await runPipeline(node, "shop", queries);
if (errors.length === 0 || errors.some(Boolean)) throw new Error(`the pipeline failed: ${text}`);
const results = queries.map((_, index) => rows[index].join());
reportVerdict(
  results.some((values) => values !== EXPECTED_VALUES),
  `expected ${EXPECTED_VALUES} from each query, got ${results.join(" and ")}`,
);
