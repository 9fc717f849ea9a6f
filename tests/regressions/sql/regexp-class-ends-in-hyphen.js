// REGEXP reads "-]" after a single character as a range that ends in "]", and regexpi() folds only literal letters of
// its pattern. A refusal of a pattern is no wrong answer. CONTROL=1 uses equivalent patterns without those forms.
import { IS_CONTROL, reportVerdict, runPipeline, startCluster } from "../support/harness.js";
import { createDatabase } from "../support/txn_streams.js";

const NUMBER = IS_CONTROL ? "^[-+]?[0-9]+$" : "^[+-]?[0-9]+$";
const EMAIL = IS_CONTROL
  ? String.raw`^[-a-z0-9._%+]+@[-a-z0-9.]+\.[a-z]{2,4}$`
  : String.raw`^[a-z0-9._%+-]+@[a-z0-9.-]+\.[a-z]{2,4}$`;
// The function, the pattern, the text and the expected result.
const CASES = [
  ["regexp", NUMBER, "ABC", "0"],
  ["regexp", EMAIL, "ann@example.com", "1"],
  ["regexp", EMAIL, "abc", "0"],
  ["regexpi", IS_CONTROL ? "A" : String.raw`\x41`, "A", "1"],
  ["regexpi", IS_CONTROL ? "[_a-z]" : "[A-z]", "_", "1"],
];
const [node] = (await startCluster()).nodes;
await createDatabase(node, "shop");
const calls = CASES.map(([name, pattern, text]) => `${name}('${pattern}', '${text}')`);
const response = await runPipeline(
  node,
  "shop",
  calls.map((call) => `SELECT ${call}`),
);
if (response.status !== 200) throw new Error(`the request failed: ${response.text}`);
const wrongCalls = calls.filter(
  (call, index) => !response.errors[index] && response.rows[index][0][0] !== CASES[index][3],
);
reportVerdict(
  wrongCalls.length > 0,
  `${wrongCalls.length} of ${calls.length} results are wrong: ${wrongCalls.join("; ")}`,
);
