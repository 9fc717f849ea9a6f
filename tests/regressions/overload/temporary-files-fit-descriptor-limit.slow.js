// One database's sessions each hold a temporary file. They must be refused at their share of the open file limit.
// Bug id: files-01.
import { execFileSync } from "node:child_process";
import { reportVerdict, runPipeline, sendAdmin, startCluster } from "../support/harness.js";

const OPEN_FILE_LIMIT = 512;
const SESSION_COUNT = 10;
const SPILLING_SQL = "CREATE TEMP TABLE t AS SELECT zeroblob(24000000)";

execFileSync("prlimit", [`--pid=${process.pid}`, `--nofile=${OPEN_FILE_LIMIT}`]);
const [node] = (await startCluster()).nodes;
for (const name of ["tenant", "bystander"]) await sendAdmin(node, "PUT", `/databases/${name}`, {});

const responses = [];
for (let index = 0; index < SESSION_COUNT; index++)
  responses.push(await runPipeline(node, "tenant", SPILLING_SQL, { keepOpen: true }));
const bystander = await runPipeline(node, "bystander", SPILLING_SQL);
await runPipeline(node, "tenant", "SELECT 1", { baton: responses[0].baton });
const retry = await runPipeline(node, "tenant", SPILLING_SQL);
const refusal = responses.at(-1);
reportVerdict(
  refusal.status !== 429 ||
    !refusal.text.includes("open file limit") ||
    [responses[0], bystander, retry].some(({ status, errors }) => status !== 200 || errors[0]),
  `sessions: ${responses.map(({ status }) => status)}; bystander: ${bystander.status}; after one has closed: ${retry.status}`,
);
