// Knex binds undefined for a key that one row of a multi-row insert lacks. @wakedb/knex must store NULL.
// CONTROL=1 gives that row an explicit null.
// Bug id: client-603.
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createKnex } from "../support/knex.js";

const { owner } = await createDatabase(await startCluster(), "app", [
  "CREATE TABLE users (name TEXT, email TEXT)",
]);
const failures = [];
for (const scheme of ["http", "ws"]) {
  const knex = createKnex(`${owner.url.replace("http", scheme)}/db/app/`);
  await knex("users").delete();
  const errorMessage = await knex("users")
    .insert([
      { name: "a", email: "a@example.com" },
      { name: "b", ...(IS_CONTROL && { email: null }) },
    ])
    .then(
      () => "no error",
      (error) => error.message,
    );
  const emails = await knex("users").orderBy("name").pluck("email");
  if (JSON.stringify(emails) !== '["a@example.com",null]')
    failures.push(`${scheme}: ${emails.length} of 2 rows, ${errorMessage}`);
}
reportVerdict(failures.length > 0, failures.join("; ") || "both rows are stored");
