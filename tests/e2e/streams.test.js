import assert from "node:assert/strict";
import net from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { createClient } from "@libsql/client";
import Database from "libsql";

import {
  createDatabase,
  getDatabaseUrl,
  inspectDatabase,
  openClient,
  selectValue,
  sendAdminRequest,
} from "./support/api.js";
import { startCluster } from "./support/cluster.js";

const INSERT = "INSERT INTO items DEFAULT VALUES";
const SELECT_COUNT = "SELECT count(*) AS count FROM items";
const formatSeries = (rowCount) =>
  `WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT ${rowCount})`;
const ENDLESS_READ = `${formatSeries(-1)} SELECT count(*) FROM s`;
const ENDLESS_WRITE = `INSERT INTO items (value) ${ENDLESS_READ}`;

// Returns the database's owner and another node.
async function createItems(context, nodes, name) {
  await createDatabase(nodes[0], name);
  await openClient(context, nodes[0], name).execute("CREATE TABLE items (value)");
  const { owner } = await inspectDatabase(nodes[0], name);
  return [nodes.find(({ id }) => id === owner), nodes.find(({ id }) => id !== owner)];
}

function openConnection(context, node, name) {
  const connection = new Database(getDatabaseUrl(node, name));
  context.after(() => connection.close());
  return connection;
}

const SCENARIOS = {
  async "read transactions keep their snapshots on a shared WebSocket"(
    context,
    name,
    owner,
    other,
  ) {
    const client = openClient(context, other, name, "ws");
    for (let count = 0; count < 5; count++) {
      const transaction = await client.transaction("read");
      assert.equal(await selectValue(transaction, SELECT_COUNT), count);
      await client.execute(INSERT);
      assert.equal(await selectValue(transaction, SELECT_COUNT), count);
      await transaction.commit();
    }
  },

  async "an unpaired surrogate becomes U+FFFD, as in the local driver"(context, name, owner) {
    const sql = "SELECT hex(? || '\ud800')";
    const statement = { sql, args: ["🌍".slice(0, 1) + "a🌍\udc00"] };
    const expected = await selectValue(createClient({ url: ":memory:" }), statement);
    assert.equal(expected, "EFBFBD61F09F8C8DEFBFBDEFBFBD");
    for (const scheme of ["http", "ws"]) {
      assert.equal(
        await selectValue(openClient(context, owner, name, scheme), statement),
        expected,
      );
    }
  },

  async "a read keeps its database awake, and ends with its deletion"(context, name, owner, other) {
    const { epoch } = await inspectDatabase(owner, name);
    const read = openClient(context, other, name).execute(ENDLESS_READ);
    const rejection = assert.rejects(read, { code: /NOT_FOUND|FENCED/ });
    await sleep(3000);
    const status = await inspectDatabase(owner, name);
    assert.deepEqual([status.owner, status.epoch], [owner.id, epoch]);
    await sendAdminRequest(owner, "DELETE", `databases/${name}`);
    await rejection;
  },

  async "a write releases the lock when its client disconnects"(context, name, owner, other) {
    const observer = openClient(context, owner, name);
    for (const node of [owner, other]) {
      for (const scheme of ["http", "ws"]) {
        const signal = AbortSignal.timeout(300);
        const client = createClient({
          url: getDatabaseUrl(node, name, scheme),
          fetch: (request) => fetch(request, { signal }),
        });
        signal.onabort = () => client.close();
        await assert.rejects(client.execute(ENDLESS_WRITE));
        await observer.execute(INSERT);
      }
    }
    assert.equal(await selectValue(observer, SELECT_COUNT), 4);
  },

  async "a client that closes only its output gets its response"(context, name, owner) {
    const body = JSON.stringify({ requests: [{ type: "execute", stmt: { sql: "SELECT 42" } }] });
    const { hostname, port } = new URL(owner.url);
    const socket = net.connect(port, hostname);
    socket.end(
      `POST /db/${name}/v2/pipeline HTTP/1.1\r\nHost: ${hostname}\r\n` +
        `Content-Length: ${body.length}\r\n\r\n${body}`,
    );
    assert.match(await text(socket), /"value":"42"/);
  },

  async "libsql continues after get() drops a large cursor"(context, name, owner, other) {
    const sql = `${formatSeries(50_000)} SELECT n, hex(zeroblob(100)) FROM s`;
    for (const [index, node] of [owner, other].entries()) {
      const connection = openConnection(context, node, name);
      assert.equal(connection.prepare(sql).get().n, 1);
      connection.transaction(() => {
        connection.prepare(INSERT).run();
        assert.equal(connection.prepare(sql).get().n, 1);
      })();
      assert.equal(connection.prepare(SELECT_COUNT).get().count, index + 1);
    }
  },

  async "libsql continues after idleness"(context, name, owner, other) {
    const idle = openConnection(context, other, name);
    assert.equal(idle.prepare(SELECT_COUNT).get().count, 0);
    const expired = openConnection(context, other, name);
    expired.exec("BEGIN");
    expired.exec(INSERT);
    await sleep(4500);
    assert.equal(idle.prepare(SELECT_COUNT).get().count, 0);
    assert.throws(() => expired.exec(INSERT), /STREAM_EXPIRED/);
    assert.throws(() => expired.exec("COMMIT"), /STREAM_EXPIRED/);
    expired.exec("ROLLBACK");
    assert.equal(expired.prepare(SELECT_COUNT).get().count, 0);
  },
};

test("streams and running requests", { concurrency: true, timeout: 40_000 }, async (context) => {
  const { nodes } = await startCluster(
    context,
    "--regions=us",
    "--nodes-per-region=2",
    "--",
    "--idle-timeout=2s",
    "--stream-idle-timeout=3s",
  );
  await Promise.all(
    Object.entries(SCENARIOS).map(([description, runScenario], index) =>
      context.test(description, async (context) => {
        const name = `database-${index}`;
        await runScenario(context, name, ...(await createItems(context, nodes, name)));
      }),
    ),
  );
});

test(
  "a crash fails the read that was running, and no later one",
  { timeout: 50_000 },
  async (context) => {
    const cluster = await startCluster(context, "--regions=us", "--nodes-per-region=3");
    const [owner, other] = await createItems(context, cluster.nodes, "app");
    const connection = openConnection(context, owner, "app");
    connection.prepare(`${INSERT} RETURNING rowid`).get();
    const client = openClient(context, other, "app");
    const rejection = assert.rejects(client.execute(ENDLESS_READ), { code: "UNAVAILABLE" });
    await sleep(1000);
    await cluster.killAndWipeNode(owner);
    await rejection;
    assert.equal(await selectValue(client, SELECT_COUNT), 1);
    await cluster.restartNode(owner);
    assert.equal(connection.prepare(SELECT_COUNT).get().count, 1);
  },
);
