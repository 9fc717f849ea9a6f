import { sqliteAdapter } from "@payloadcms/db-sqlite";
import { buildConfig, getPayload } from "payload";

// Payload otherwise creates the tables of only the first database in a process.
process.env.PAYLOAD_FORCE_DRIZZLE_PUSH = "true";

/** Starts Payload with the collection "pages", whose tables it creates. */
export async function startPayload(context, url) {
  const fields = [
    { name: "slug", type: "text", unique: true },
    { name: "sections", type: "array", fields: [{ name: "text", type: "text" }] },
  ];
  const config = buildConfig({
    secret: "test-secret",
    telemetry: false,
    admin: { importMap: { autoGenerate: false } },
    typescript: { autoGenerate: false },
    logger: { options: { level: "error" } },
    collections: [{ slug: "pages", fields }],
    db: sqliteAdapter({ client: { url } }),
  });
  const payload = await getPayload({ config, key: url });
  context.after(() => payload.destroy());
  return payload;
}
