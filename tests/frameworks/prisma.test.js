import assert from "node:assert/strict";
import { subscribe } from "node:diagnostics_channel";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { PrismaLibSql } from "@prisma/adapter-libsql";

import { getDatabaseUrl } from "../e2e/support/api.js";
import { startClusterWithTokens } from "../e2e/support/cluster.js";
import { REPOSITORY_ROOT, waitUntil } from "../e2e/support/processes.js";
import { createAuthApi, createPrismaDatabase, openPrisma, signUp } from "./support/prisma.js";

// The roles in the Wakedb-Served-By headers that fetch() and node:http have received.
const roles = new Set();
function recordRole(headers) {
  const match = /role=(\w+)/.exec(headers.join(" "));
  if (match) roles.add(match[1]);
}
subscribe("undici:request:headers", ({ response }) => recordRole(response.headers));
subscribe("http.client.response.finish", ({ response }) => recordRole(response.rawHeaders));

async function runAndGetRoles(operation) {
  roles.clear();
  const result = await operation();
  return { result, roles: [...roles].join() };
}

function loadDocumentedAdapter() {
  const text = readFileSync(join(REPOSITORY_ROOT, "docs/orms.md"), "utf8");
  const [source] = /const RAW_CODES[^`]*/.exec(text);
  return new Function("PrismaLibSql", `${source}; return WakedbAdapter`)(PrismaLibSql);
}

test("Prisma and Better Auth outside the primary region", async (context) => {
  const { nodes, createToken } = await startClusterWithTokens(context, undefined, [
    "--simulated-rtt-ms=us=40",
  ]);
  const authToken = createToken("--all-databases", "--admin");
  await createPrismaDatabase({ ...nodes[0], authToken }, "blog");
  const url = getDatabaseUrl(nodes[1], "blog");
  const linearizable = openPrisma(context, { url, authToken });
  const boundedConfigs = {
    URL: { url: `${url}max-staleness-ms/60000/`, authToken },
    token: { url, authToken: createToken("--all-databases", "--max-staleness-ms=60000") },
  };

  for (const [source, config] of Object.entries(boundedConfigs)) {
    await context.test(`a bound in the ${source} moves only reads to the replica`, async () => {
      const bounded = openPrisma(context, config);
      const email = `${source.toLowerCase()}@example.com`;
      const headers = await signUp(createAuthApi(bounded), email);
      const { result: title, roles: transactionRoles } = await runAndGetRoles(() =>
        bounded.$transaction(
          async (transaction) => {
            const { id } = await transaction.user.findUniqueOrThrow({ where: { email } });
            return (await transaction.post.create({ data: { title: "First", userId: id } })).title;
          },
          { maxWait: 60_000, timeout: 60_000 },
        ),
      );
      assert.equal(transactionRoles, "primary");

      async function expectPage(prisma, expectedRoles) {
        const readPage = async () => {
          const { user } = await createAuthApi(prisma).getSession({ headers });
          const query = { where: { userId: user.id }, include: { user: true } };
          return (await prisma.post.findMany(query)).map((post) => [post.title, post.user.email]);
        };
        const expected = { result: [[title, email]], roles: expectedRoles };
        assert.deepEqual(await runAndGetRoles(readPage), expected);
        return true;
      }
      await waitUntil("only a replica answers", () => expectPage(bounded, "replica"));
      await expectPage(linearizable, "primary");

      await createAuthApi(linearizable).signOut({ headers });
      assert.equal(await createAuthApi(linearizable).getSession({ headers }), null);
      await waitUntil(
        "the replica has no session",
        async () => (await createAuthApi(bounded).getSession({ headers })) === null,
      );
    });
  }

  await context.test(
    "constraint errors have Prisma's codes only with the adapter in the manual",
    async () => {
      const data = { id: "duplicate", name: "Test", email: "duplicate@example.com" };
      await linearizable.user.create({ data });
      const extended = openPrisma(context, { url: `${url}extended-error-codes/`, authToken });
      for (const prisma of [linearizable, extended])
        await assert.rejects(prisma.user.create({ data }), { code: "P2039" });

      const adapted = openPrisma(context, { url, authToken }, loadDocumentedAdapter());
      await assert.rejects(adapted.user.create({ data }), { code: "P2002" });
      const orphan = adapted.post.create({ data: { title: "Orphan", userId: "absent" } });
      await assert.rejects(adapted.$transaction([orphan]), { code: "P2003" });
    },
  );
});
