// Random interactive transactions run while primaries lose their unconfirmed commits. Every response must hold in
// the state that its token names, and the commits must match a serial SQLite (journal/check-of-isolation.md).
// Variables: SEED, TAKEOVERS, ROUND_MS, the store's PROFILE, FAULT (SIGKILL or SIGSTOP), and TOPOLOGY (local, regions or mixed).
import { Random } from "../../history/dist/support.js";
import { PREVIOUS_WAKEDB, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { checkTransactions } from "../support/transaction_checker.js";
import { openHttpStream, openWebSocketStream, parseLsn } from "../support/transaction_client.js";
import * as generator from "../support/transaction_generator.js";

const { SEED = "1", TAKEOVERS = 3, ROUND_MS = 2000, FAULT = "SIGKILL", TOPOLOGY } = process.env;
const CLIENT_COUNT = 10;
const LOG_DELAY_MS = 15;
const LOG_HOLD_MS = 400;
const IS_MIXED = TOPOLOGY === "mixed";
const LOCKING_BEGINS = ["BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"];

const cluster = await ManualCluster.start({
  regions: TOPOLOGY === "regions" ? ["us", "eu"] : ["us"],
  profile: process.env.PROFILE,
});
let heldPuts;
async function delayLogPut({ method, url }) {
  if (method !== "PUT" || !url.includes("/log/")) return "pass";
  if (heldPuts) return heldPuts;
  await sleep(LOG_DELAY_MS);
  return "pass";
}
await cluster.addNode("a", "us", {
  intercept: delayLogPut,
  ...(IS_MIXED && { binary: PREVIOUS_WAKEDB }),
});
await cluster.addNode("b", "us", { intercept: delayLogPut });
if (TOPOLOGY === "regions")
  await cluster.addNode("c", "eu", { settings: { simulated_rtt_ms: "us=20" } });

const counts = {};
const violations = [];
const addCount = (name) => (counts[name] = (counts[name] ?? 0) + 1);
let isRunning = true;

async function createDatabase(name, begins, settings = {}) {
  const [node] = cluster.nodes;
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {
    primary_region: "us",
    ...settings,
  });
  const script = { type: "sequence", sql: `BEGIN; ${generator.SCHEMA} COMMIT` };
  const initialLsn = parseLsn((await cluster.requireSql(node, name, script)).token);
  const hasSqliteRowids = name === "locking";
  return {
    name,
    begins,
    initialLsn,
    hasSqliteRowids,
    ackedLsn: initialLsn,
    transactions: new Map(),
  };
}

async function runTransaction(database, id, random) {
  const node = random.drawElement(cluster.nodes);
  const begin = random.drawElement(database.begins);
  const isIndependent = random.drawBoolean(0.2);
  const draw = isIndependent ? generator.drawIndependentInserts : generator.drawStatements;
  const statements = [{ sql: begin }];
  for (let count = random.drawInteger(4); count >= 0; --count) statements.push(...draw(random));
  const markIndex = statements.push(generator.buildMark(id)) - 1;
  statements.push({ sql: random.drawBoolean(0.9) ? "COMMIT" : "ROLLBACK" });
  const isStale = random.drawBoolean(0.1);
  const minLsn = isStale ? database.initialLsn : database.ackedLsn;
  const transaction = {
    id,
    statements,
    markIndex,
    minLsn,
    results: [],
    responses: [],
    outcome: "failed",
  };
  database.transactions.set(id, transaction);
  const stream =
    !isStale && random.drawBoolean(0.15)
      ? await openWebSocketStream(node, database.name)
      : openHttpStream(
          node,
          database.name,
          random,
          isStale ? { "wakedb-max-staleness-ms": "60000" } : {},
        );
  const { results } = transaction;
  while (results.length < statements.length) {
    // The checker needs the results of a transaction whose outcome is unknown.
    const endIndex = results.length < markIndex ? markIndex : statements.length;
    const request = statements.slice(
      results.length,
      Math.min(endIndex, results.length + 1 + random.drawInteger(2)),
    );
    const commits = request.at(-1).sql === "COMMIT";
    if (commits) transaction.outcome = "unknown";
    const response = await stream.sendStatements(request);
    const errorCodes = response?.results.map(({ error }) => error?.code).filter(Boolean);
    if (
      !response ||
      errorCodes.some((code) => !code.startsWith("SQLITE_") || code === "SQLITE_ABORT")
    ) {
      addCount("interrupted");
      await sleep(100);
      break;
    }
    if (response.servedBy?.includes("replica")) addCount("replica_responses");
    database.primaryId = /node=(\w+).*primary/.exec(response.servedBy)?.[1] ?? database.primaryId;
    if (errorCodes.includes("SQLITE_BUSY_SNAPSHOT")) {
      transaction.outcome = "failed";
      addCount(isIndependent ? "insert_conflicts" : "conflicts");
      if (
        begin === "BEGIN EXCLUSIVE" ||
        (begin === "BEGIN IMMEDIATE" && database.name !== "concurrent")
      )
        violations.push(`${id} had a conflict after ${begin}`);
      break;
    }
    // Release 0.3.0 refuses BEGIN CONCURRENT.
    if (IS_MIXED && results.length === 0 && response.results[0].error) break;
    results.push(...response.results);
    if (results.length <= markIndex) {
      transaction.responses.push({ resultCount: results.length, lsn: response.lsn });
      if (heldPuts) addCount("responses_during_hold");
    } else if (commits) {
      transaction.outcome = results.at(-1).error ? "failed" : "committed";
      if (transaction.outcome === "failed") break;
      transaction.commitLsn = response.lsn;
      database.ackedLsn = Math.max(database.ackedLsn, response.lsn ?? 0);
      addCount("commits");
    }
  }
  transaction.maxLsn = database.ackedLsn + 3 * CLIENT_COUNT;
  await stream.close();
}

async function runClient(database, clientIndex) {
  const random = new Random(`${SEED} ${database.name} ${clientIndex}`);
  for (let index = 0; isRunning; ++index)
    await runTransaction(database, `${database.name}-${clientIndex}-${index}`, random);
}

/** `putAction` is "reset", which loses the held commits, or "pass", which stores them unacknowledged. */
async function forceTakeover(database, putAction) {
  const node = cluster.nodes.find(({ id }) => id === database.primaryId);
  let releasePuts;
  heldPuts = new Promise((resolve) => (releasePuts = resolve));
  await sleep(LOG_HOLD_MS);
  heldPuts = undefined;
  node.process.kill("SIGSTOP");
  releasePuts(putAction);
  if (FAULT === "SIGKILL") {
    await sleep(LOG_HOLD_MS / 4);
    await cluster.stopNode(node, FAULT);
    return cluster.startNode(node);
  }
  const otherNode = cluster.nodes.find((other) => other !== node);
  const isAvailable = async () =>
    (await cluster.runSql(otherNode, database.name, "SELECT 1")).status === 200;
  await waitUntil(isAvailable, 120000, `${database.name} has a new primary`);
  node.process.kill("SIGCONT");
}

const databases = [
  await createDatabase("locking", LOCKING_BEGINS),
  await createDatabase("explicit", [...LOCKING_BEGINS, ...Array(5).fill("BEGIN CONCURRENT")]),
];
if (!IS_MIXED)
  databases.push(
    await createDatabase("concurrent", LOCKING_BEGINS.slice(0, 2), {
      transaction_mode: "concurrent",
    }),
  );
const clients = databases.flatMap((database) =>
  Array.from({ length: CLIENT_COUNT }, (_, index) => runClient(database, index)),
);
for (let round = 0; ; ++round) {
  const initialLsns = databases.map(({ ackedLsn }) => ackedLsn);
  const haveCommitted = () =>
    databases.every(({ ackedLsn }, index) => ackedLsn > initialLsns[index] + 20);
  await waitUntil(haveCommitted, 120000, "each database has 20 more commits");
  await sleep(Number(ROUND_MS));
  if (round === Number(TAKEOVERS)) break;
  await forceTakeover(databases[round % databases.length], round % 4 === 1 ? "pass" : "reset");
}
isRunning = false;
await Promise.all(clients);

counts.checks = 0;
for (const database of databases) {
  const checks = ["PRAGMA integrity_check", "SELECT rtreecheck('boxes')"];
  const { rows } = await cluster.requireSql(cluster.nodes[0], database.name, [
    ...checks,
    ...generator.STATE_QUERIES,
  ]);
  if (`${rows.splice(0, checks.length)}` !== "ok,ok")
    violations.push(`${database.name} is corrupt`);
  const finalState = rows.map((table) =>
    table?.map((row) => row.map((value) => (value === null ? null : `${value}`))),
  );
  const result = checkTransactions({ ...database, finalState });
  violations.push(...result.violations);
  // The previous release breaks these rules.
  for (const [rule, sql] of IS_MIXED ? [] : Object.entries(generator.DELIVERY_RULES)) {
    const [messageIds] = (await cluster.requireSql(cluster.nodes[0], database.name, [sql])).rows;
    if (messageIds.length > 0) violations.push(`in ${database.name}, ${rule}: ${messageIds}`);
  }
  counts.checks += result.checkCount;
  const committedIds = new Set(finalState[0].map(([, id]) => id));
  for (const { id, outcome } of database.transactions.values())
    if (outcome === "unknown")
      addCount(committedIds.has(id) ? "unacknowledged_commits" : "lost_commits");
}
for (const violation of violations.slice(0, 10)) console.log(violation);
reportVerdict(violations.length > 0, `${violations.length} violations; ${JSON.stringify(counts)}`);
