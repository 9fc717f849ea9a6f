// backup_store lies in a region without nodes, as docs/backup.md advises. A database is restricted to its own region
// and that one. CONTROL=1 starts a node there.
import {
  formatBucketUrl,
  requireAdmin,
  startNode,
  waitForBackup,
} from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, sendAdmin } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const port = await processes.startLocalStore(["wakedb", "backup"]);
const options = {
  stores: { frankfurt: formatBucketUrl("wakedb", port) },
  backupStore: formatBucketUrl("backup", port),
  flags: ["--backup-region=paris"],
};
const node = await startNode("frankfurt-1", { region: "frankfurt", ...options });
if (IS_CONTROL) await startNode("paris-1", { region: "paris", ...options });

const creation = await sendAdmin(node, "PUT", "/databases/clinic", {
  allowed_regions: ["frankfurt", "paris"],
});
if (creation.status === 201) {
  await waitForBackup(node, "clinic");
  reportVerdict(false, "the restricted database has a backup");
}
await requireAdmin(node, "PUT", "/databases/clinic", { allowed_regions: ["frankfurt"] });
const { backup_status: status } = await requireAdmin(node, "GET", "/databases/clinic");
reportVerdict(
  true,
  `with backup_region: ${creation.status} ${creation.json.message}; without it: state=${status.state}`,
);
