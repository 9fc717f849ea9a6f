// execute() of @tursodatabase/serverless/compat sends { $2: b, $1: a } as the array [b, a], which is a valid call for
// "$1, $2". CONTROL=1 uses @libsql/client.
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "app", "SELECT 1");
const client = requirePackage(
  IS_CONTROL ? "@libsql/client" : "@tursodatabase/serverless/compat",
).createClient({ url: `${owner.url}/db/app/` });
const { rows } = await client.execute({ sql: "SELECT $1 - $2", args: { $2: 2, $1: 3 } });
reportVerdict(rows[0][0] !== 1, `3 - 2 is ${rows[0][0]}`);
