import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { json } from "node:stream/consumers";

import { build } from "esbuild";

import { REPOSITORY_ROOT } from "./processes.js";

const CHROMIUM_ARGV = [
  process.env.CHROMIUM ?? "chromium",
  ...`--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync`.split(/\s+/),
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
  ...(process.getuid() === 0 ? ["--no-sandbox"] : []),
];

/** Returns a script that posts the result of `runRequests(drivers, config)`. */
export async function bundlePageScript(runRequests, config) {
  const contents = `import { createClient } from "@libsql/client/web";
    import { connect } from "@tursodatabase/serverless";
    const results = await (${runRequests})({ createClient, connect }, ${JSON.stringify(config)});
    await fetch("/", { method: "POST", body: JSON.stringify(results) });`;
  const stdin = { contents, resolveDir: REPOSITORY_ROOT };
  return (await build({ stdin, bundle: true, format: "esm", write: false })).outputFiles[0].text;
}

export async function startPageServer(context) {
  const server = http.createServer().listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return { server, origin: `http://127.0.0.1:${server.address().port}` };
}

/** Opens the page in Chromium, and returns the JSON that its `script` posts. */
export async function runPage(environment, { server, origin }, script) {
  const posted = new Promise((resolve) =>
    server.on("request", async (request, response) => {
      if (request.method === "POST") resolve(await json(request));
      const isScript = request.url === "/page.js";
      response.setHeader("Content-Type", isScript ? "text/javascript" : "text/html");
      response.end(isScript ? script : '<script type="module" src="/page.js"></script>');
    }),
  );
  const profileFlag = `--user-data-dir=chromium-${server.address().port}`;
  const { child, exited } = environment.startProcess([...CHROMIUM_ARGV, profileFlag, origin]);
  const results = await Promise.race([posted, exited.then(() => assert.fail("Chromium exited"))]);
  child.kill();
  await exited;
  return results;
}
