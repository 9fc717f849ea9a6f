import assert from "node:assert/strict";
import { sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import {
  createDatabase,
  getDatabaseUrl,
  inspectDatabase,
  openClient,
  selectColumn,
  selectValue,
  sendAdminRequest,
} from "./support/api.js";
import { startCluster, startClusterWithTokens } from "./support/cluster.js";
import { waitUntil } from "./support/processes.js";

const SELECT_ITEMS = "SELECT * FROM items";
const SELECT_STALE_ITEMS = `/*+ max_staleness_ms=600000 */ ${SELECT_ITEMS}`;
// A node closes an idle WebSocket whose token is revoked, and a request can cross that close frame.
const REVOKED = {
  message:
    /^(UNAUTHENTICATED|HRANA_WEBSOCKET_ERROR: WebSocket was closed with code 1008): .*revoked/,
};

async function startAuthenticatedCluster(context) {
  const { environment, nodes, createToken } = await startClusterWithTokens(context);
  return {
    admin: { ...nodes[0], authToken: createToken("--admin") },
    createToken,
    signClaims(claims) {
      const message = [{ alg: "EdDSA" }, claims]
        .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
        .join(".");
      const key = readFileSync(join(environment.directory, "jwt-private.pem"));
      return `${message}.${sign(null, Buffer.from(message), key).toString("base64url")}`;
    },
    /** Returns an HTTP and a WebSocket client for each node. */
    openClients: (authToken, name = "app") =>
      nodes.flatMap((node) =>
        ["http", "ws"].map((scheme) => openClient(context, { ...node, authToken }, name, scheme)),
      ),
    waitForReplica: (authToken) =>
      waitUntil("a replica answers", async () => {
        const response = await fetch(`${getDatabaseUrl(nodes[1], "app")}v2/pipeline`, {
          method: "POST",
          headers: { Authorization: `Bearer ${authToken}` },
          body: JSON.stringify({
            requests: [{ type: "execute", stmt: { sql: SELECT_STALE_ITEMS } }, { type: "close" }],
          }),
        });
        return response.headers.get("Wakedb-Served-By").includes("role=replica");
      }),
  };
}

async function expectRevoked(clients) {
  for (const client of clients) {
    for (const sql of [SELECT_STALE_ITEMS, SELECT_ITEMS, "DELETE FROM items"])
      await assert.rejects(client.execute(sql), REVOKED);
  }
}

async function expectItem(clients, expected) {
  for (const client of clients) assert.equal(await selectValue(client, SELECT_ITEMS), expected);
}

test("a deleted database's tokens do not open the next database of its name", async (context) => {
  const { admin, createToken, signClaims, openClients, waitForReplica } =
    await startAuthenticatedCluster(context);
  await createDatabase(admin, "app");
  const oldTokens = [
    createToken("--database=app"),
    signClaims({ id: "app" }),
    signClaims({ id: "app", iat: Date.now() }),
    signClaims({ id: "app", iat: "today" }),
  ];
  const oldClients = oldTokens.flatMap((token) => openClients(token));
  const platformToken = createToken("--all-databases");
  await oldClients[0].execute("CREATE TABLE items AS SELECT 'old tenant'");
  await expectItem(oldClients, "old tenant");

  await sendAdminRequest(admin, "DELETE", "databases/app");
  const newToken = createToken("--database=app");
  await createDatabase(admin, "app");
  const newClients = openClients(newToken);
  await newClients[0].execute("CREATE TABLE items AS SELECT 'new tenant'");
  await waitForReplica(newToken);
  await expectRevoked([...oldClients, ...openClients(oldTokens[0])]);
  await expectItem([...newClients, ...openClients(platformToken)], "new tenant");
});

test("revocation ends one database's tokens on open connections and replicas", async (context) => {
  const { admin, createToken, signClaims, openClients, waitForReplica } =
    await startAuthenticatedCluster(context);
  const names = ["app", "other"];
  const oldToken = signClaims({ p: { rw: { ns: names } }, iat: Date.now() / 1000 });
  for (const name of names) {
    await createDatabase(admin, name);
    await openClients(oldToken, name)[0].execute(`CREATE TABLE items AS SELECT '${name}'`);
  }
  const oldClients = openClients(oldToken);
  await expectItem(oldClients, "app");
  await waitForReplica(oldToken);
  const transactions = await Promise.all(
    oldClients.map((client, index) => client.transaction(index === 0 ? "write" : "read")),
  );
  await expectItem(transactions, "app");
  await transactions[0].execute("DELETE FROM items");

  await sendAdminRequest(admin, "POST", "databases/app/revoke-tokens");
  const newToken = createToken("--database=app");
  await assert.rejects(transactions.shift().commit());
  for (const transaction of transactions) await assert.rejects(transaction.execute(SELECT_ITEMS));
  await expectRevoked(oldClients);
  await waitForReplica(newToken);
  await expectRevoked(oldClients);
  await expectItem(openClients(newToken), "app");
  await expectItem(openClients(oldToken, "other"), "other");
});

test("a deleted database is restorable until it is purged", async (context) => {
  const { nodes } = await startCluster(context, "--regions=us,eu");
  const [us, eu] = nodes;
  await createDatabase(us, "app", { primary_region: "eu", max_size_bytes: 1 << 20 });
  const client = openClient(context, us, "app");
  await client.execute("CREATE TABLE items AS SELECT 'kept'");
  await sendAdminRequest(us, "DELETE", "databases/app");
  await assert.rejects(client.execute(SELECT_ITEMS), { code: "NOT_FOUND" });
  const [deleted] = (await sendAdminRequest(eu, "GET", "deleted-databases")).databases;
  assert.equal(Date.parse(deleted.restorable_until) - Date.parse(deleted.deleted_at), 86_400_000);

  await sendAdminRequest(us, "POST", "databases/app/undelete");
  await expectItem([client], "kept");
  const status = await inspectDatabase(us, "app");
  assert.deepEqual([status.primary_region, status.max_size_bytes], ["eu", 1 << 20]);

  await assert.rejects(sendAdminRequest(us, "DELETE", "databases/app?purge=1"), { status: 400 });
  await sendAdminRequest(us, "DELETE", "databases/app?purge=true");
  await assert.rejects(sendAdminRequest(us, "POST", "databases/app/undelete"), { status: 404 });
});

test("a WebSocket client reconnects after its database's name is reused", async (context) => {
  const { nodes } = await startCluster(context, "--regions=us,eu");
  await createDatabase(nodes[0], "app");
  const clients = nodes.map((node) => openClient(context, node, "app", "ws"));
  await clients[0].execute("CREATE TABLE items AS SELECT 'old'");
  await expectItem(clients, "old");
  await sendAdminRequest(nodes[0], "DELETE", "databases/app");
  await createDatabase(nodes[0], "app");
  for (const client of clients) {
    await assert.rejects(client.execute(SELECT_ITEMS), /name was reused/);
    assert.deepEqual(await selectColumn(client, "SELECT name FROM sqlite_schema"), []);
  }
});

test("a restore in place keeps tokens and sessions, and can be undone", async (context) => {
  const { admin, createToken, openClients, waitForReplica } =
    await startAuthenticatedCluster(context);
  const restoreDatabase = (body) => sendAdminRequest(admin, "POST", "databases/app/restore", body);
  const { token: emptyToken } = await createDatabase(admin, "app");
  const authToken = createToken("--database=app");
  const clients = openClients(authToken);
  await clients[0].execute("CREATE TABLE items AS SELECT 'first' AS name");
  const { token } = await inspectDatabase(admin, "app");
  await clients[0].batch(["DROP TABLE items", "CREATE TABLE items AS SELECT 'second', 2"]);
  await expectItem(clients, "second");
  await waitForReplica(authToken);
  const transaction = await clients[2].transaction("read");
  await expectItem([transaction], "second");

  const restored = await restoreDatabase({ token });
  assert.equal(restored.restored_token, token);
  await expectItem(clients, "first");
  await expectItem([transaction], "second");
  const result = await clients[3].execute(`/*+ min_token=${restored.token} */ ${SELECT_ITEMS}`);
  assert.deepEqual(result.columns, ["name"]);

  // With the target's schema cookie, these would reach the one that the open transaction has seen.
  await clients[0].batch(["ALTER TABLE items ADD a", "ALTER TABLE items ADD b"]);
  await transaction.commit();
  for (const client of clients)
    assert.deepEqual((await client.execute(SELECT_ITEMS)).columns, ["name", "a", "b"]);

  await restoreDatabase({ token: emptyToken });
  await clients[1].execute("CREATE TABLE items AS SELECT 'third'");
  await expectItem(clients, "third");
  await restoreDatabase({ token: restored.previous_token });
  await expectItem(clients, "second");
  assert.equal(await selectValue(clients[0], "PRAGMA integrity_check"), "ok");
  await assert.rejects(restoreDatabase({}), { status: 400 });
});
