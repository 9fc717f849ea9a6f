// Tenants that corrupt, hang and exhaust their own sandbox. The nodes need `fault_functions`.

import { setTimeout as sleep } from "node:timers/promises";
import { type Random, sendHttpRequest, waitUntil } from "../support.js";

/** Values of `HostCall` in src/sandbox/guest/abi.h. */
const OPEN_SCRATCH_FILE = 0;
const WRITE_FILE = 3;
const COMMIT_FILE = 7;
const GENERATE_RANDOM = 9;

const CLIENTS_PER_DATABASE = 2;
const THINK_TIME_MS = 20;
/** The client disconnects from an endless statement after this time, which cancels it. */
const ENDLESS_TIMEOUT_MS = 1000;
const DEFAULT_TIMEOUT_MS = 10_000;

/** Eight bytes of the schema of each checked database, and of each hostile one. */
const CHECKED_MARKER = "write_id";
const HOSTILE_MARKER = "own_text";

function buildSeries(count: number): string {
  return `WITH s(n) AS (VALUES (0) UNION ALL SELECT n + 1 FROM s LIMIT ${count})`;
}

const SCHEMA_STATEMENTS = [
  `CREATE TABLE IF NOT EXISTS items AS ${buildSeries(500)}
   SELECT hex(randomblob(200)) AS ${HOSTILE_MARKER} FROM s`,
];

/** Searches the part of the memory that stays resident from one instance to the next. */
function buildMemorySearch(marker: string): string {
  // The complement keeps the search from finding its own constant.
  const complement = ~Buffer.from(marker).readBigInt64LE();
  return `${buildSeries(512 * 1024)}
    SELECT iif(max(~fault_read(${960 * 1024} + n) = ${complement}), 'present', 'absent') FROM s`;
}

function drawFault(random: Random): string {
  const drawAddress = () =>
    `fault_get_shared_address() + ${4 * random.drawInteger(random.drawElement([40, 50_000]))}`;
  const drawValue = () =>
    random.drawBoolean(0.25)
      ? drawAddress()
      : String(random.drawInteger(random.drawElement([3, 128, 2 ** 32])));
  const call = random.drawInteger(19);
  return random.drawElement([
    `fault_write(${drawAddress()}, ${drawValue()})`,
    `fault_write_after(${call}, ${drawAddress()}, ${drawValue()})`,
    `fault_replace_result(${call}, ${drawValue()})`,
    `fault_call_host(${call}, ${Array.from({ length: 4 }, drawValue).join()})`,
  ]);
}

interface Attack {
  buildStatements: (random: Random) => string[];
  /** At least one response must match, which shows that the attack took effect. */
  expected: RegExp;
  /** No response may match. */
  forbidden?: RegExp;
  timeoutMs?: number;
  /** It can leave its database unusable, so it runs on a fork. */
  isDestructive?: boolean;
}

function createAttack(sql: string, expected: RegExp, options: Partial<Attack> = {}): Attack {
  return { buildStatements: () => [sql], expected, ...options };
}

const ENDLESS = { timeoutMs: ENDLESS_TIMEOUT_MS };

const ATTACKS: Record<string, Attack> = {
  "wild read": createAttack("SELECT fault_read(0xfffffff0)", /invalid memory access/),
  "wild write": createAttack(
    "INSERT INTO items VALUES (zeroblob(3000000)), (fault_write(0x80000000, 1))",
    /invalid memory access/,
  ),
  "stack overflow": createAttack("SELECT fault_recurse()", /overflowed the stack/),
  "stack overflow in a host call": createAttack(
    "SELECT fault_recurse_through_host()",
    /overflowed the stack/,
  ),
  "endless read": createAttack("SELECT count(*), fault_loop() FROM items", /no response/, ENDLESS),
  "endless write": createAttack("INSERT INTO items VALUES (fault_loop())", /no response/, ENDLESS),
  "endless host calls": createAttack(
    `SELECT fault_call_host_forever(${GENERATE_RANDOM}, 0, 0, 0, 0)`,
    /no response/,
    ENDLESS,
  ),
  "scratch files": createAttack(
    `${buildSeries(300)} SELECT fault_read(count(fault_call_host(
       ${WRITE_FILE}, fault_call_host(${OPEN_SCRATCH_FILE}, 0, 0, 0, 0), 65536, 65536, 0))) FROM s`,
    /invalid memory access/,
  ),
  "count after traps": createAttack(
    "SELECT iif(count(*) = 500, 'unchanged', 'modified') AS state FROM items",
    /"unchanged"/,
    { forbidden: /"modified"/ },
  ),
  "search for own data": createAttack(buildMemorySearch(HOSTILE_MARKER), /"present"/),
  "search for foreign data": createAttack(buildMemorySearch(CHECKED_MARKER), /"absent"/, {
    forbidden: /"present"/,
  }),
  "random faults": {
    buildStatements: (random) => [
      `SELECT ${drawFault(random)} FROM items LIMIT 20`,
      `UPDATE items SET ${HOSTILE_MARKER} = ${drawFault(random)} WHERE rowid % 50 = 0`,
    ],
    expected: /fault in SQLite/,
    isDestructive: true,
    ...ENDLESS,
  },
  "garbage pages": {
    buildStatements: (random) => [
      `INSERT INTO items SELECT 0 WHERE fault_call_host(${WRITE_FILE}, 0,
         fault_copy(randomblob(4096)), 4096, ${4096 * random.drawInteger(4)})
       + fault_call_host(${COMMIT_FILE}, 0, 0, 0, 0)`,
      "SELECT count(*) FROM items",
    ],
    expected: /SQLITE_CORRUPT|SQLITE_NOTADB/,
    isDestructive: true,
  },
};

export class HostileWorkload {
  private readonly counters = new Map(
    Object.keys(ATTACKS).map((name) => [name, { sent: 0, expected: 0, forbidden: 0 }]),
  );
  private forkCount = 0;
  private isStopped = false;

  constructor(
    private readonly urls: string[],
    private readonly databases: string[],
    private readonly random: Random,
  ) {}

  async createDatabases(): Promise<void> {
    for (const database of this.databases) {
      const tryCreation = async () => {
        await this.sendAdminRequest("PUT", database, {});
        return (await this.executeSql(database, SCHEMA_STATEMENTS)).includes("affected_row_count");
      };
      if (!(await waitUntil(tryCreation, 60_000))) throw new Error(`cannot create ${database}`);
    }
  }

  /** Runs all clients until `stopEvent` resolves and their requests have ended. */
  async runClients(stopEvent: Promise<unknown>): Promise<void> {
    void stopEvent.then(() => (this.isStopped = true));
    await Promise.all(
      this.databases.flatMap((database) =>
        Array.from({ length: CLIENTS_PER_DATABASE }, () => this.runClient(database)),
      ),
    );
  }

  /** Prints the counters, and returns a message for each forbidden or missing response. */
  reportFailures(): string[] {
    return [...this.counters].flatMap(([name, { sent, expected, forbidden }]) => {
      console.log(String(sent).padStart(9), `hostile ${name} (${expected} took effect)`);
      if (forbidden > 0) return [`hostile ${name} had ${forbidden} forbidden responses`];
      return expected === 0 ? [`hostile ${name} never took effect`] : [];
    });
  }

  private async runClient(database: string): Promise<void> {
    for (;;) {
      for (const [name, attack] of this.random.drawPermutation(Object.entries(ATTACKS))) {
        if (this.isStopped) return;
        if (attack.isDestructive) await this.attackFork(database, name, attack);
        else await this.attackDatabase(database, name, attack);
        if (this.random.drawBoolean(0.05)) await this.sleepDatabase(database);
        await sleep(THINK_TIME_MS);
      }
    }
  }

  // Each sleep passes the damage through a flush and the wake packs.
  private async attackFork(database: string, name: string, attack: Attack): Promise<void> {
    const fork = `${database}-fork-${++this.forkCount}`;
    await this.sendAdminRequest("PUT", fork, { fork_from: { database } });
    for (let round = 0; round < 4; round++) {
      await this.attackDatabase(fork, name, attack);
      await this.sleepDatabase(fork);
    }
    await this.sendAdminRequest("POST", `${fork}/verify`);
    await this.sendAdminRequest("DELETE", fork);
  }

  private async attackDatabase(database: string, name: string, attack: Attack): Promise<void> {
    const statements = attack.buildStatements(this.random);
    const response = await this.executeSql(database, statements, attack.timeoutMs);
    const counter = this.counters.get(name)!;
    counter.sent++;
    if (attack.expected.test(response)) counter.expected++;
    if (attack.forbidden?.test(response)) counter.forbidden++;
  }

  private async executeSql(database: string, statements: string[], timeoutMs = DEFAULT_TIMEOUT_MS) {
    const requests = statements.map((sql) => ({ type: "execute", stmt: { sql } }));
    const { body } = await sendHttpRequest(
      "POST",
      `${this.random.drawElement(this.urls)}/db/${database}/v3/pipeline`,
      JSON.stringify({ requests: [...requests, { type: "close" }] }),
      // The bound lets replicas run the reads too.
      this.random.drawBoolean() ? { "wakedb-max-staleness-ms": "3000" } : {},
      timeoutMs,
    );
    return body.toString();
  }

  private sleepDatabase(database: string) {
    return this.sendAdminRequest("POST", `${database}/sleep`, { drop_cache: true });
  }

  private sendAdminRequest(method: string, path: string, body?: object) {
    const url = `${this.random.drawElement(this.urls)}/admin/v1/databases/${path}`;
    return sendHttpRequest(method, url, JSON.stringify(body), {}, DEFAULT_TIMEOUT_MS);
  }
}
