// A cluster of separately started `wakedb store` and `wakedb serve` processes, with per-node binaries and settings.
import { execFile, execFileSync } from "node:child_process";
import crypto from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import path from "node:path";
import {
  createTemporaryDirectory,
  findFreePort,
  runPipeline,
  sendAdmin,
  sendRequest,
  spawnProcess,
  waitUntil,
  WAKEDB,
} from "./harness.js";

const cliEnvironment = Object.fromEntries(
  Object.entries(process.env).filter(([name]) => !name.startsWith("WAKEDB")),
);

/** An HTTP proxy to the store. `intercept(request)` may return (a promise of) "pass", "reset" or an HTTP status. */
export async function startStoreProxy(storePort) {
  const agent = new http.Agent({ keepAlive: true });
  const proxy = { intercept: () => "pass" };
  const server = http
    .createServer({ keepAliveTimeout: 600000 }, async (request, response) => {
      request.on("error", () => {});
      const action = await proxy.intercept(request);
      if (action === "reset") return request.socket.destroy();
      if (typeof action === "number") return (request.resume(), response.writeHead(action).end());
      const upstream = http.request(
        {
          host: "127.0.0.1",
          port: storePort,
          method: request.method,
          path: request.url,
          headers: request.headers,
          agent,
        },
        (reply) => {
          response.writeHead(reply.statusCode, reply.headers);
          reply.on("error", () => response.destroy()).pipe(response);
        },
      );
      request.pipe(upstream.on("error", () => response.destroy()));
    })
    .listen(0, "127.0.0.1");
  await once(server, "listening");
  proxy.url = `http://127.0.0.1:${server.address().port}`;
  return proxy;
}

/** An `intercept` that fails each relocation before it freezes a manifest, so a moved database keeps its bucket. */
export const refuseRelocations = ({ method, url }) =>
  method === "PUT" && url.includes("/relocated/") ? 503 : "pass";

/** An `intercept` with which a node never learns the cluster's format level, so it starts below it. */
export const hideFormatLevel = ({ url }) => (url.endsWith("/format-level") ? 403 : "pass");

export class ManualCluster {
  nodes = [];

  /** The first of `regions` has the default bucket. `settings` apply to every node. */
  static async start({
    regions = ["us"],
    settings = {},
    usesAuthentication = false,
    profile = "local",
    timestampRounding,
  } = {}) {
    const cluster = Object.assign(new ManualCluster(), {
      regions,
      settings,
      usesAuthentication,
      directory: createTemporaryDirectory(),
    });
    cluster.storePort = await findFreePort();
    cluster.storeUrl = `http://127.0.0.1:${cluster.storePort}`;
    cluster.store = spawnProcess(
      [
        WAKEDB,
        "store",
        "--data-dir",
        path.join(cluster.directory, "store"),
        "--listen",
        `127.0.0.1:${cluster.storePort}`,
        "--profile",
        profile,
        ...(timestampRounding ? ["--timestamp-rounding", timestampRounding] : []),
        ...regions.flatMap((region) => ["--bucket", `bucket-${region}`]),
      ],
      path.join(cluster.directory, "store.log"),
    );
    await waitUntil(
      async () => (await sendRequest(`${cluster.storeUrl}/_stats`)).status === 200,
      30000,
      "the store is ready",
    );
    if (usesAuthentication) {
      cluster.keyDirectory = path.join(cluster.directory, "keys");
      execFileSync(WAKEDB, ["token", "generate-keys", "--output-dir", cluster.keyDirectory], {
        env: cliEnvironment,
      });
      cluster.privateKey = crypto.createPrivateKey(
        fs.readFileSync(path.join(cluster.keyDirectory, "jwt-private.pem")),
      );
      cluster.rootToken = cluster.signToken({ admin: true });
    }
    return cluster;
  }

  signToken(claims, privateKey = this.privateKey) {
    const message = [
      { alg: "EdDSA", typ: "JWT" },
      { iat: Math.floor(Date.now() / 1000), ...claims },
    ]
      .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
      .join(".");
    return `${message}.${crypto.sign(null, Buffer.from(message), privateKey).toString("base64url")}`;
  }

  async addNode(
    id,
    region,
    { binary = WAKEDB, settings = {}, usesProxy = false, intercept, waitsForReadiness = true } = {},
  ) {
    const node = {
      id,
      region,
      binary,
      settings,
      port: await findFreePort(),
      peerPort: await findFreePort(),
      log: path.join(this.directory, `${id}-${this.nodes.length}-${region}.log`),
    };
    node.url = `http://127.0.0.1:${node.port}`;
    this.nodes.push(node);
    if (usesProxy || intercept) node.proxy = await startStoreProxy(this.storePort);
    if (intercept) node.proxy.intercept = intercept;
    await this.startNode(node, waitsForReadiness);
    return node;
  }

  async startNode(node, waitsForReadiness = true) {
    const security = this.usesAuthentication
      ? {
          jwt_public_key_file: path.join(this.keyDirectory, "jwt-public.pem"),
          cluster_secret_file: path.join(this.keyDirectory, "cluster-secret"),
          // Release 0.3.0 does not have this setting.
          public_url: /releases\/0\.[123]\./.test(node.binary) ? undefined : "http://*",
        }
      : { insecure_dev: true };
    const settings = {
      node_id: node.id,
      region: node.region,
      listen: `127.0.0.1:${node.port}`,
      peer_listen: `127.0.0.1:${node.peerPort}`,
      store: `s3://bucket-${this.regions[0]}`,
      store_endpoint: node.proxy?.url ?? this.storeUrl,
      region_store: this.regions.map((region) => `${region}=s3://bucket-${region}`),
      data_dir: path.join(this.directory, `data-${node.port}`),
      threads: 2,
      memory_limit: "1GiB",
      ...security,
      ...this.settings,
      ...node.settings,
    };
    const flags = Object.entries(settings).flatMap(([name, values]) =>
      [values]
        .flat()
        .filter((value) => value !== undefined)
        .map((value) => `--${name.replaceAll("_", "-")}=${value}`),
    );
    const child = (node.process = spawnProcess([node.binary, "serve", ...flags], node.log, {
      AWS_ACCESS_KEY_ID: "test",
      AWS_SECRET_ACCESS_KEY: "unchecked",
    }));
    child.exited = once(child, "exit");
    if (!waitsForReadiness) return;
    await waitUntil(
      async () => {
        if (child.exitCode !== null)
          throw new Error(
            `node ${node.id} exited: ${fs.readFileSync(node.log, "utf8").slice(-600)}`,
          );
        return (await sendRequest(`${node.url}/readyz`, { timeoutMs: 1000 })).status === 200;
      },
      60000,
      `node ${node.id} is ready`,
    );
  }

  async stopNode(node, signal = "SIGTERM") {
    node.process.isStopping = true;
    node.process.kill(signal);
    await node.process.exited;
  }

  buildHeaders(token = this.rootToken) {
    return token ? { authorization: `Bearer ${token}` } : {};
  }
  sendAdmin(node, method, adminPath, body, options = {}) {
    return sendAdmin(node, method, adminPath, body, { ...options, headers: this.buildHeaders() });
  }

  async requireAdmin(node, method, adminPath, body) {
    const response = await this.sendAdmin(node, method, adminPath, body);
    if (response.status < 200 || response.status > 299)
      throw new Error(`${method} ${adminPath} on ${node.id}: ${response.status} ${response.text}`);
    return response.json;
  }

  runSql(node, database, requests, { authToken, headers, ...options } = {}) {
    return runPipeline(node, database, requests, {
      ...options,
      headers: { ...this.buildHeaders(authToken), ...headers },
    });
  }

  async requireSql(node, database, requests, options) {
    const response = await this.runSql(node, database, requests, options);
    if (response.status !== 200 || response.errors.some(Boolean))
      throw new Error(
        `SQL on ${database} through ${node.id}: ${response.status} ${response.text.slice(0, 400)}`,
      );
    return response;
  }

  /** Runs `wakedb db ...` against `node`. Returns { exitCode, stdout, stderr }. */
  runCli(node, ...args) {
    const env = { ...cliEnvironment, ...(this.rootToken && { WAKEDB_TOKEN: this.rootToken }) };
    return new Promise((resolve) =>
      execFile(
        WAKEDB,
        ["db", ...args, "--url", node.url],
        { env, timeout: 200000 },
        (error, stdout, stderr) =>
          resolve({ exitCode: error ? error.code : 0, stdout, stderr: stderr.trim() }),
      ),
    );
  }

  async readFormatLevel(node) {
    return Number(
      /^wakedb_format_level (\d+)/m.exec((await sendRequest(`${node.url}/metrics`)).text)?.[1] ?? 1,
    );
  }

  async listKeys(region, pattern = /./) {
    const keys = [];
    for (let isTruncated = true; isTruncated;) {
      const { text } = await sendRequest(
        `${this.storeUrl}/bucket-${region}?list-type=2&start-after=${encodeURIComponent(keys.at(-1) ?? "")}`,
      );
      keys.push(...[...text.matchAll(/<Key>(.*?)<\/Key>/g)].map((match) => match[1]));
      isTruncated = text.includes("<IsTruncated>true");
    }
    return keys.filter((key) => pattern.test(key));
  }

  buildObjectUrl(region, key) {
    return `${this.storeUrl}/bucket-${region}/${key}`;
  }
}
