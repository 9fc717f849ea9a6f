// A libSQL file whose CHECK constraint has the repetition {2,} is imported, and then refuses every
// insertion. CONTROL=1 uses {2,63}.
import fs from "node:fs";
import path from "node:path";

import {
  createTemporaryDirectory,
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  runPipeline,
  sendAdmin,
  startCluster,
} from "../support/harness.js";

const pattern = `^[a-z]+@[a-z]+\\.[a-z]${IS_CONTROL ? "{2,63}" : "{2,}"}$`;
const filePath = path.join(createTemporaryDirectory(), "source.db");
const source = new (requirePackage("libsql"))(filePath);
source.exec(`CREATE TABLE account (email TEXT CHECK (email REGEXP '${pattern}'));
  INSERT INTO account VALUES ('ann@example.com')`);
source.close();

const [node] = (await startCluster()).nodes;
const imported = await sendAdmin(node, "POST", "/databases/shop/import", fs.readFileSync(filePath));
if (imported.status !== 201) reportVerdict(true, `import: ${imported.status} ${imported.text}`);
const { errors, rows } = await runPipeline(node, "shop", [
  "INSERT INTO account VALUES ('bob@example.com')",
  `SELECT count(*) FROM account WHERE email REGEXP '${pattern}'`,
  "UPDATE account SET email = 'ann@example.org' WHERE rowid = 1",
]);
const messages = errors.filter(Boolean).map((error) => error.message);
reportVerdict(
  messages.length > 0 || rows[1][0][0] !== "2",
  `the import succeeded, and ${messages.length} of 3 statements failed: ${messages[0] ?? "none"}`,
);
