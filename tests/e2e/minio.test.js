import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import tls from "node:tls";

import {
  createDatabase,
  inspectDatabase,
  openClient,
  selectColumn,
  sendAdminRequest,
} from "./support/api.js";
import {
  findFreeAddress,
  REPOSITORY_ROOT,
  TestEnvironment,
  waitUntil,
  WAKEDB_PATH,
} from "./support/processes.js";

const MINIO_PATH = join(REPOSITORY_ROOT, ".deps/conda/bin/minio");
const skip = !existsSync(MINIO_PATH) && `${MINIO_PATH} is absent: install micromamba to get MinIO`;

/** Returns the variables that select the server, which has the bucket "wakedb". */
async function startMinio(environment) {
  const address = await findFreeAddress();
  const password = randomUUID();
  mkdirSync(join(environment.directory, "objects/wakedb"), { recursive: true });
  await environment.startServer(
    [MINIO_PATH, "server", "--quiet", "--address", address, "objects"],
    async () => (await fetch(`http://${address}/minio/health/cluster`)).ok,
    {
      HOME: environment.directory,
      MINIO_ROOT_USER: "wakedb",
      MINIO_ROOT_PASSWORD: password,
      MINIO_UPDATE: "off",
      MINIO_BROWSER: "off",
    },
  );
  return {
    WAKEDB_STORE_ENDPOINT: `http://${address}`,
    AWS_ACCESS_KEY_ID: "wakedb",
    AWS_SECRET_ACCESS_KEY: password,
    AWS_SESSION_TOKEN: undefined,
  };
}

async function startNode(environment, id, variables) {
  const address = await findFreeAddress();
  const url = `https://${address}`;
  const flags = `--node-id=${id} --region=us --threads=2 --store=s3://wakedb/prefix
    --listen=${address} --peer-listen=127.0.0.1:0 --data-dir=${id}
    --jwt-public-key-file=jwt-public.pem --cluster-secret-file=cluster-secret
    --tls-certificate-file=tls.crt --tls-private-key-file=tls.key --peer-tls-ca-file=tls.crt
    --peer-tls-certificate-file=tls.crt --peer-tls-private-key-file=tls.key`.split(/\s+/);
  const isReady = async () => (await fetch(`${url}/readyz`)).ok;
  const server = await environment.startServer(
    [WAKEDB_PATH, "serve", ...flags],
    isReady,
    variables,
  );
  return { id, url, region: "us", ...server };
}

test("`wakedb serve` on MinIO with JWT authentication and TLS", { skip }, async (context) => {
  const environment = new TestEnvironment(context);
  const runCommand = (executable, args) =>
    execFileSync(executable, args.split(/\s+/), { cwd: environment.directory, stdio: "pipe" })
      .toString()
      .trim();
  runCommand(WAKEDB_PATH, "token generate-keys");
  runCommand(
    "openssl",
    `req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.crt -subj /CN=wakedb
      -addext subjectAltName=IP:127.0.0.1`,
  );
  // NODE_EXTRA_CA_CERTS is read at start-up, before this certificate exists.
  const ca = readFileSync(join(environment.directory, "tls.crt"));
  const { createSecureContext } = tls;
  context.mock.method(tls, "createSecureContext", (options) =>
    createSecureContext({ ...options, ca }),
  );
  const addToken = (node, flags) => ({
    ...node,
    authToken: runCommand(WAKEDB_PATH, `token create ${flags}`),
  });

  const variables = await startMinio(environment);
  const nodes = [];
  for (const id of ["a", "b"]) nodes.push(await startNode(environment, id, variables));
  const admin = addToken(nodes[0], "--admin");
  const listNodes = async () => (await sendAdminRequest(admin, "GET", "nodes")).nodes;
  await waitUntil("the nodes see each other", async () => (await listNodes()).length === 2);

  await assert.rejects(createDatabase(nodes[0], "app"), { status: 401 });
  await assert.rejects(createDatabase(addToken(nodes[0], "--all-databases"), "app"), {
    status: 403,
  });
  await createDatabase(admin, "app");
  const connect = (node, flags, scheme) =>
    openClient(context, addToken(node, flags), "app", scheme);
  await connect(nodes[0], "--database=app").execute("CREATE TABLE items (name)");

  const expectedNames = [];
  for (const node of nodes) {
    for (const scheme of ["http", "ws"]) {
      expectedNames.push(`${node.id} ${scheme}`);
      const insert = { sql: "INSERT INTO items VALUES (?)", args: expectedNames.slice(-1) };
      await connect(node, "--database=app", scheme).execute(insert);
      const reader = connect(node, "--database=app --read-only", scheme);
      for (const [client, code] of [
        [reader, "SQLITE_READONLY"],
        [connect(node, "--database=other", scheme), "PERMISSION_DENIED"],
        [openClient(context, node, "app", scheme), "UNAUTHENTICATED"],
      ]) {
        await assert.rejects(client.execute(insert), { code });
      }
      assert.deepEqual(await selectColumn(reader, "SELECT * FROM items"), expectedNames);
    }
  }

  const { owner } = await inspectDatabase(admin, "app");
  const [ownerNode, otherNode] = nodes[0].id === owner ? nodes : nodes.reverse();
  ownerNode.child.kill("SIGKILL");
  await ownerNode.exited;
  const client = connect(otherNode, "--database=app");
  await waitUntil("the other node takes over", () => client.execute("SELECT * FROM items"));
  assert.deepEqual(await selectColumn(client, "SELECT * FROM items"), expectedNames);
});

test("`wakedb serve` renews its credentials from a file", { skip }, async (context) => {
  const environment = new TestEnvironment(context);
  const variables = await startMinio(environment);
  const path = join(environment.directory, "credentials");
  const writeSecret = (secret) =>
    writeFileSync(path, `[node]\naws_access_key_id = wakedb\naws_secret_access_key = ${secret}\n`);
  writeSecret(variables.AWS_SECRET_ACCESS_KEY);

  const address = await findFreeAddress();
  const node = { url: `http://${address}`, region: "us" };
  const flags = `--insecure-dev --node-id=a --region=us --threads=2 --store=s3://wakedb
    --listen=${address} --peer-listen=127.0.0.1:0 --data-dir=a`.split(/\s+/);
  await environment.startServer(
    [WAKEDB_PATH, "serve", ...flags],
    async () => (await fetch(`${node.url}/readyz`)).ok,
    {
      ...variables,
      AWS_ACCESS_KEY_ID: undefined,
      AWS_SECRET_ACCESS_KEY: undefined,
      AWS_SHARED_CREDENTIALS_FILE: path,
      AWS_PROFILE: "node",
    },
  );
  const getStatus = async () => (await fetch(`${node.url}/admin/v1/databases/absent`)).status;
  assert.equal(await getStatus(), 404);
  writeSecret("wrong");
  await waitUntil("MinIO refuses the signature", async () => (await getStatus()) >= 500);
  writeSecret(variables.AWS_SECRET_ACCESS_KEY);
  await waitUntil("MinIO accepts the signature", async () => (await getStatus()) === 404);
});
