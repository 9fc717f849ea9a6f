// Every endpoint is a mock on loopback.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer, request as sendRequest } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { connect } from "node:tls";

import { createDatabase, openClient, sendAdminRequest } from "./support/api.js";
import { findFreeAddress, TestEnvironment, waitUntil, WAKEDB_PATH } from "./support/processes.js";

const CLEARED_VARIABLES = Object.fromEntries(
  Object.keys(process.env)
    .filter((name) => name.startsWith("AWS_"))
    .map((name) => [name, undefined]),
);

async function startMock(context, handleRequest) {
  const server = createServer(handleRequest).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

/** Returns a store's URL, and the requests that it has received. */
async function startRecordingStore(context, environment) {
  const address = await findFreeAddress();
  await environment.startServer(
    [WAKEDB_PATH, "store", `--listen=${address}`, "--data-dir=store", "--bucket=wakedb"],
    async () => (await fetch(`http://${address}/_stats`)).ok,
  );
  const requests = [];
  const url = await startMock(context, (request, response) => {
    const { method, headers } = request;
    requests.push({ method, headers });
    const forwarded = sendRequest(`http://${address}${request.url}`, { method, headers }, (reply) =>
      reply.pipe(response.writeHead(reply.statusCode, reply.headers)),
    );
    request.pipe(forwarded.on("error", () => response.destroy()));
  });
  return { url, requests };
}

async function makeNodeCommand(store, ...flags) {
  const address = await findFreeAddress();
  const argv = [WAKEDB_PATH, "serve", "--insecure-dev", "--region=us", "--threads=2"];
  argv.push(`--listen=${address}`, `--store-endpoint=${store.url}`, "--data-dir=node", ...flags);
  return { argv, address, url: `http://${address}`, region: "us" };
}

// Each handler returns the body for a valid request, and throws for any other.
const SOURCES = {
  "a web identity": {
    makeVariables: (url) => ({
      AWS_ENDPOINT_URL_STS: url,
      AWS_WEB_IDENTITY_TOKEN_FILE: "token",
      AWS_ROLE_ARN: "arn:aws:iam::1:role/node",
    }),
    answerRequest(request, body, token, issueCredentials) {
      assert.deepEqual(Object.fromEntries(new URLSearchParams(body)), {
        Action: "AssumeRoleWithWebIdentity",
        Version: "2011-06-15",
        RoleArn: "arn:aws:iam::1:role/node",
        RoleSessionName: "wakedb",
        WebIdentityToken: token,
      });
      const fields = Object.entries(issueCredentials("SessionToken"))
        .map(([name, value]) => `<${name}>${value}</${name}>`)
        .join("");
      return `<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult>
        <Credentials>${fields}</Credentials>
        </AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`;
    },
  },
  "a container's endpoint": {
    makeVariables: (url) => ({
      AWS_CONTAINER_CREDENTIALS_FULL_URI: `${url}/v1/credentials`,
      AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE: "token",
    }),
    answerRequest(request, body, token, issueCredentials) {
      assert.deepEqual([request.url, request.headers.authorization], ["/v1/credentials", token]);
      return JSON.stringify(issueCredentials("Token"));
    },
  },
  "the instance's role": {
    makeVariables: (url) => ({
      AWS_EC2_METADATA_SERVICE_ENDPOINT: url,
      WAKEDB_USE_INSTANCE_ROLE: "true",
    }),
    answerRequest({ method, url, headers }, body, token, issueCredentials) {
      if (method === "PUT" && url === "/latest/api/token") {
        assert.ok(headers["x-aws-ec2-metadata-token-ttl-seconds"] > 0);
        return token;
      }
      assert.equal(headers["x-aws-ec2-metadata-token"], token);
      if (url === "/latest/meta-data/iam/security-credentials/") return "node";
      assert.equal(url, "/latest/meta-data/iam/security-credentials/node");
      return JSON.stringify(issueCredentials("Token"));
    },
  },
};

for (const [name, { makeVariables, answerRequest }] of Object.entries(SOURCES)) {
  test(`a node renews its credentials from ${name}`, async (context) => {
    const environment = new TestEnvironment(context);
    const store = await startRecordingStore(context, environment);
    let token = "first+token";
    const writeToken = () => writeFileSync(join(environment.directory, "token"), `${token}\n`);
    writeToken();
    // The node must outlast a failure of its first request.
    const statuses = [503];
    let isRefusing = false;
    const url = await startMock(context, async (request, response) => {
      const issueCredentials = (tokenField) => ({
        AccessKeyId: `key-of-${token}`,
        SecretAccessKey: "secret-key",
        [tokenField]: `session-of-${token}`,
        Expiration: new Date(Date.now() + 2000).toISOString(),
      });
      try {
        assert.ok(!isRefusing);
        const body = answerRequest(request, await text(request), token, issueCredentials);
        response.writeHead(statuses.shift() ?? 200).end(body);
      } catch {
        response.writeHead(403).end();
      }
    });
    const variables = { ...CLEARED_VARIABLES, ...makeVariables(url) };
    const node = await makeNodeCommand(store, "--store=s3://wakedb");
    const isReady = async () => (await fetch(`${node.url}/readyz`)).ok;
    const { logPath } = await environment.startServer(node.argv, isReady, variables);
    const isSignedWithToken = ({ headers }) =>
      headers.authorization.includes(`Credential=key-of-${token}/`) &&
      headers["x-amz-security-token"] === `session-of-${token}`;
    assert.ok(store.requests.every(isSignedWithToken));

    isRefusing = true;
    const readLog = () => readFileSync(logPath, "utf8");
    await waitUntil("a renewal fails", () => /credentials_renewal_failed.*403/.test(readLog()));
    await createDatabase(node, "app");
    assert.ok(store.requests.every(isSignedWithToken));
    const refused = environment.startProcess(
      (await makeNodeCommand(store, "--store=s3://wakedb")).argv,
      variables,
    );
    assert.deepEqual(await refused.exited, [1, null]);
    assert.match(readFileSync(refused.logPath, "utf8"), /no credentials from .* HTTP 403/);

    token = "second+token";
    writeToken();
    isRefusing = false;
    await waitUntil("the new credentials are used", () => isSignedWithToken(store.requests.at(-1)));
    assert.doesNotMatch(readLog(), /secret-key|\+token/);
  });
}

test("a node signs SSE-KMS headers on each write, and asks no metadata service", async (context) => {
  const environment = new TestEnvironment(context);
  const store = await startRecordingStore(context, environment);
  let metadataRequestCount = 0;
  const metadataUrl = await startMock(context, (request, response) => {
    metadataRequestCount++;
    response.end();
  });
  const keyId = "arn:aws:kms:us-east-1:1:key/k";
  const node = await makeNodeCommand(store, `--store=s3://wakedb?kms_key_id=${keyId}`);
  const variables = { ...CLEARED_VARIABLES, AWS_EC2_METADATA_SERVICE_ENDPOINT: metadataUrl };
  const refused = environment.startProcess(
    [...node.argv.filter((flag) => flag !== "--insecure-dev"), ...generateKeyFlags(environment)],
    variables,
  );
  await refused.exited;
  assert.match(readFileSync(refused.logPath, "utf8"), /use_instance_role/);

  await environment.startServer(node.argv, async () => (await fetch(`${node.url}/readyz`)).ok, {
    ...variables,
    AWS_ACCESS_KEY_ID: "id",
    AWS_SECRET_ACCESS_KEY: "secret",
  });
  await createDatabase(node, "app");
  await openClient(context, node, "app").execute("CREATE TABLE t (x)");
  await sendAdminRequest(node, "PUT", "databases/copy", { fork_from: { database: "app" } });
  assert.ok(store.requests.some(({ headers }) => headers["x-amz-copy-source"]));
  const prefix = "x-amz-server-side-encryption";
  const names = [prefix, `${prefix}-aws-kms-key-id`, `${prefix}-bucket-key-enabled`];
  for (const { method, headers } of store.requests) {
    const values = names.map((name) => headers[name]).filter(Boolean);
    assert.deepEqual(values, method === "PUT" ? ["aws:kms", keyId, "true"] : []);
    assert.equal(headers.authorization.includes(names.join(";")), method === "PUT");
  }
  assert.equal(metadataRequestCount, 0);
});

function generateKeyFlags(environment) {
  execFileSync(WAKEDB_PATH, ["token", "generate-keys"], { cwd: environment.directory });
  return ["--jwt-public-key-file=jwt-public.pem", "--cluster-secret-file=cluster-secret"];
}

test("a node reloads its TLS certificates, and keeps them while a file is invalid", async (context) => {
  const environment = new TestEnvironment(context);
  const store = await startRecordingStore(context, environment);
  const createCertificate = (name, keyPath) =>
    execFileSync(
      "openssl",
      `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout ${keyPath} -out tls.crt
        -subj /CN=${name}`.split(/\s+/),
      { cwd: environment.directory, stdio: "pipe" },
    );
  const openConnection = async (address) => {
    const [host, port] = address.split(":");
    const socket = connect({ host, port, rejectUnauthorized: false });
    context.after(() => socket.destroy());
    await once(socket, "secureConnect");
    return socket;
  };
  const peerAddress = await findFreeAddress();
  const node = await makeNodeCommand(
    store,
    ...`--store=s3://wakedb --tls-certificate-file=tls.crt --tls-private-key-file=tls.key
      --peer-listen=${peerAddress} --peer-tls-certificate-file=tls.crt
      --peer-tls-private-key-file=tls.key`.split(/\s+/),
  );
  const readNames = async () => {
    const sockets = await Promise.all([node.address, peerAddress].map(openConnection));
    const names = sockets.map((socket) => socket.getPeerCertificate().subject.CN);
    for (const socket of sockets) socket.destroy();
    return names.join();
  };
  createCertificate("first", "tls.key");
  const { logPath } = await environment.startServer(node.argv, readNames, CLEARED_VARIABLES);
  const earlySocket = await openConnection(node.address);

  createCertificate("mismatched", "other.key");
  await waitUntil("a reload fails", () => /tls_reload_failed/.test(readFileSync(logPath)));
  assert.equal(await readNames(), "first,first");
  createCertificate("second", "tls.key");
  await waitUntil("both are reloaded", async () => (await readNames()) === "second,second");
  earlySocket.write("GET /metrics HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
  assert.match(await text(earlySocket), /wakedb_certificate_expiry_timestamp_seconds\{.*\} [1-9]/);
});
