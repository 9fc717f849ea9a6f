import assert from "node:assert/strict";
import { test } from "node:test";

import {
  createDatabase,
  inspectDatabase,
  openClient,
  selectValue,
  sendAdminRequest,
} from "./support/api.js";
import { findFreeAddress, TestEnvironment, waitUntil, WAKEDB_PATH } from "./support/processes.js";

async function startStore(environment, region) {
  const address = await findFreeAddress();
  const server = await environment.startServer(
    [WAKEDB_PATH, "store", `--data-dir=store-${region}`, `--listen=${address}`, "--bucket=wakedb"],
    async () => (await fetch(`http://${address}/_stats`)).ok,
  );
  return { url: `s3://wakedb?endpoint=http://${address}`, ...server };
}

async function killServer({ child, exited }) {
  child.kill("SIGKILL");
  await exited;
}

test("a node starts and serves a moved database while the catalog is down", async (context) => {
  const environment = new TestEnvironment(context);
  const catalogStore = await startStore(environment, "us");
  const otherStore = await startStore(environment, "eu");
  const startNode = async (region) => {
    const address = await findFreeAddress();
    const flags = [
      `--node-id=${region}-0`,
      `--region=${region}`,
      `--listen=${address}`,
      `--peer-listen=${await findFreeAddress()}`,
      `--store=${catalogStore.url}`,
      `--region-store=eu=${otherStore.url}`,
      "--insecure-dev",
    ];
    const url = `http://${address}`;
    const isReady = async () => (await fetch(`${url}/readyz`)).ok;
    const server = await environment.startServer([WAKEDB_PATH, "serve", ...flags], isReady);
    return { url, region, ...server };
  };
  const nodes = [await startNode("us"), await startNode("eu")];
  await createDatabase(nodes[0], "app");
  await openClient(context, nodes[1], "app").execute("CREATE TABLE items AS SELECT 42 AS value");
  await sendAdminRequest(nodes[0], "PATCH", "databases/app", { primary_region: "eu" });
  await waitUntil(
    "the data follows",
    async () => (await inspectDatabase(nodes[0], "app")).data_region === "eu",
  );

  await Promise.all([...nodes, catalogStore].map(killServer));
  const client = openClient(context, await startNode("eu"), "app", "ws");
  assert.equal(await selectValue(client, "UPDATE items SET value = value + 1 RETURNING value"), 43);
});
