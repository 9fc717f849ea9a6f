// `libsql` and `@tursodatabase/serverless` run seeded programs through a proxy that loses, truncates and delays
// requests and responses. No acknowledged write may be lost, no transaction may commit in part, and the connection
// must keep its PRAGMA values and last_insert_rowid(). SEED and OPERATION_COUNT extend the search. CONTROL=1 has no faults.
import { Random } from "../../history/dist/support.js";
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { startFaultyProxy } from "../support/faulty_proxy.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const SEED = process.env.SEED ?? "1";
const OPERATION_COUNT = Number(process.env.OPERATION_COUNT ?? 160);
const MAX_ROLLBACK_COUNT = 50;
const DRIVERS = {
  libsql(url) {
    const connection = new (requirePackage("libsql"))(url);
    return {
      // Its transaction stays open until a node has received a ROLLBACK (driver-01).
      repeatsRollback: true,
      isInTransaction: () => connection.inTransaction,
      writers: [(sql) => connection.exec(sql), (sql) => connection.prepare(sql).run()],
      readRows: (sql) => connection.prepare(sql).all(),
    };
  },
  serverless(url) {
    const connection = requirePackage("@tursodatabase/serverless").connect({ url });
    return {
      isInTransaction: () => connection.inTransaction,
      writers: [
        (sql) => connection.exec(sql),
        (sql) => connection.run(sql),
        (sql) => connection.batch([sql]),
      ],
      readRows: (sql) => connection.all(sql),
    };
  },
};

const cluster = await startCluster({
  nodesPerRegion: 2,
  nodeFlags: ["--idle-transaction-timeout=300ms"],
});
const random = new Random(SEED);
const failures = [];
const counts = { commits: 0, errors: 0, reads: 0 };

async function checkDriver(name) {
  await createDatabase(cluster, name, "CREATE TABLE items (id INTEGER PRIMARY KEY)");
  const proxy = await startFaultyProxy(cluster.nodes, SEED);
  const driver = DRIVERS[name](`${proxy.url}/db/${name}/`);
  // The values that the connection may have. A failed request may have had its effect.
  const candidates = { "PRAGMA foreign_keys": [1], "SELECT last_insert_rowid()": [0] };
  // The ids of each group must all be stored, all be absent, or either.
  const groups = [];
  let lastId = 0;

  /** Returns the error's message, or nothing. */
  async function sendStatement(sql) {
    try {
      await random.drawElement(driver.writers)(sql);
    } catch (error) {
      counts.errors++;
      return error.message;
    }
  }
  async function changeState(sql, query, value) {
    const isAcknowledged = !(await sendStatement(sql));
    candidates[query] = isAcknowledged ? [value] : [...candidates[query], value];
    return isAcknowledged;
  }
  const insertRow = () =>
    changeState(`INSERT INTO items VALUES (${++lastId})`, "SELECT last_insert_rowid()", lastId);
  async function rollBack() {
    for (let count = 0; count < MAX_ROLLBACK_COUNT; count++) {
      const message = await sendStatement("ROLLBACK");
      if (!message || !driver.repeatsRollback || message.includes("no transaction")) return;
    }
    failures.push(`${name}: ROLLBACK never succeeds`);
  }

  async function runAutocommitWrite() {
    if (await insertRow()) groups.push({ ids: [lastId], outcomes: ["stored"] });
  }
  async function setPragma() {
    const value = random.drawInteger(2);
    await changeState(`PRAGMA foreign_keys = ${value}`, "PRAGMA foreign_keys", value);
  }
  async function checkState() {
    for (const [query, values] of Object.entries(candidates)) {
      let value;
      try {
        [value] = Object.values((await driver.readRows(query))[0]);
      } catch {
        continue;
      }
      counts.reads++;
      if (!values.includes(value)) failures.push(`${name}: ${query} is ${value}, not ${values}`);
    }
  }
  // It continues after a failed statement.
  async function runTransaction() {
    if (await sendStatement("BEGIN")) return driver.isInTransaction() && rollBack();
    const ids = [];
    const rowids = [...candidates["SELECT last_insert_rowid()"]];
    for (let count = 0; count < 3; count++) {
      if (await insertRow()) ids.push(lastId);
      rowids.push(lastId);
    }
    const sendsCommit = random.drawInteger(3) > 0;
    if (sendsCommit && !(await sendStatement("COMMIT"))) {
      counts.commits++;
      return groups.push({ ids, outcomes: ["stored"] });
    }
    groups.push({ ids, outcomes: sendsCommit ? ["stored", "absent"] : ["absent"] });
    candidates["SELECT last_insert_rowid()"] = rowids;
    await rollBack();
  }

  const operations = [runAutocommitWrite, setPragma, checkState, runTransaction];
  proxy.setFaultPercent(IS_CONTROL ? 0 : 15);
  for (let index = 0; index < OPERATION_COUNT; index++) await random.drawElement(operations)();
  proxy.setFaultPercent(0);
  await rollBack();

  const [rows] = await runStatements(cluster.nodes[0], name, "SELECT id FROM items");
  const storedIds = new Set(rows.flat().map(Number));
  for (const { ids, outcomes } of groups) {
    const states = ids.map((id) => (storedIds.has(id) ? "stored" : "absent"));
    if (!outcomes.some((outcome) => states.every((state) => state === outcome)))
      failures.push(`${name}: rows ${ids} are ${states}, expected ${outcomes.join(" or ")}`);
  }
  if (failures.length > 0) console.log((await proxy.takeLog()).join("\n"));
}

for (const name of Object.keys(DRIVERS)) await checkDriver(name);
if (counts.commits === 0 || counts.reads === 0 || (counts.errors === 0 && !IS_CONTROL))
  throw new Error(`the programs covered too little: ${JSON.stringify(counts)}`);
reportVerdict(failures.length > 0, failures.join("; ") || JSON.stringify(counts));
