// Prisma recognizes a unique violation by `rawCode`, which @libsql/client sets for no server's error.
// CONTROL=1 uses a local database.
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";
import { createDatabase } from "../support/sql_requests.js";

const SQLITE_CONSTRAINT_UNIQUE = 2067;
const [node] = (await startCluster()).nodes;
await createDatabase(node, "shop");
const url = IS_CONTROL ? ":memory:" : `${node.url}/db/shop/`;
const client = requirePackage("@libsql/client").createClient({ url });
await client.execute("CREATE TABLE t(a UNIQUE)");
const error = await client.execute("INSERT INTO t VALUES (1), (1)").catch((caught) => caught);
reportVerdict(
  error.rawCode !== SQLITE_CONSTRAINT_UNIQUE,
  `${error.code}, rawCode ${error.rawCode}`,
);
