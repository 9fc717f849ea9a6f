import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";

import { PrismaLibSql } from "@prisma/adapter-libsql";
import prismaPackage from "@prisma/client";
import { betterAuth } from "better-auth";
import { prismaAdapter } from "better-auth/adapters/prisma";

import { createDatabase } from "../../e2e/support/api.js";
import { WAKEDB_PATH } from "../../e2e/support/processes.js";

export async function createPrismaDatabase(node, databaseName) {
  await createDatabase(node, databaseName);
  execFileSync(WAKEDB_PATH, ["shell", databaseName, "--migration"], {
    input: readFileSync(new URL("migration.sql", import.meta.url)),
    env: { ...process.env, WAKEDB_URL: node.url, WAKEDB_TOKEN: node.authToken },
  });
}

export function openPrisma(context, config, Adapter = PrismaLibSql) {
  const prisma = new prismaPackage.PrismaClient({ adapter: new Adapter(config) });
  context.after(() => prisma.$disconnect());
  return prisma;
}

/** Returns Better Auth's server API. */
export function createAuthApi(prisma) {
  return betterAuth({
    baseURL: "http://127.0.0.1",
    secret: "a-secret-of-at-least-32-characters-for-tests",
    database: prismaAdapter(prisma, { provider: "sqlite" }),
    emailAndPassword: { enabled: true },
    telemetry: { enabled: false },
  }).api;
}

/** Returns the headers of the new user's requests. */
export async function signUp(authApi, email) {
  const body = { email, name: "Test", password: "test-password" };
  const { headers } = await authApi.signUpEmail({ body, returnHeaders: true });
  return new Headers({ Cookie: headers.get("Set-Cookie").split(";")[0] });
}
