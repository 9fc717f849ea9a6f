// In an aborted transaction, get_autocommit must have one answer, and asking must not change what later statements do.
// CONTROL=1 sends get_autocommit only beside another request.
// Bug id: known-25.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  startCluster,
} from "../support/harness.js";
import "../support/known_support.js";

const [node] = (await startCluster()).nodes;
await sendAdmin(node, "PUT", "/databases/shop", {});
await runPipeline(node, "shop", "CREATE TABLE item (label UNIQUE)");
let baton = null;
async function sendOnStream(...requests) {
  const response = await runPipeline(node, "shop", requests, { baton, keepOpen: true });
  if (response.status !== 200) throw new Error(`${response.status} ${response.text}`);
  baton = response.baton;
  return response.json.results.at(-1);
}
const getAutocommit = async (...precedingRequests) =>
  (await sendOnStream(...precedingRequests, { type: "get_autocommit" })).response.is_autocommit;

await sendOnStream("BEGIN", "INSERT INTO item VALUES ('first half')");
const answerBeside = await getAutocommit("INSERT OR ROLLBACK INTO item VALUES ('first half')");
const answerAlone = IS_CONTROL ? answerBeside : await getAutocommit();
const readOutcome = (await sendOnStream("SELECT 1")).error?.code ?? "ok";
for (const sql of ["BEGIN", "INSERT INTO item VALUES ('second half')", "COMMIT"])
  await sendOnStream(sql);
const labels = (await runPipeline(node, "shop", "SELECT label FROM item")).rows[0].flat();
reportVerdict(
  answerAlone !== answerBeside || answerAlone !== (readOutcome === "ok"),
  `is_autocommit beside=${answerBeside} alone=${answerAlone}; then SELECT 1: ${readOutcome}; committed rows: [${labels}]`,
);
