// Duplicates of both of a creator's tombstone PUTs arrive in order after the loss of the manifest. Queries then get 404, and the
// name can be reused. CONTROL=1 discards the duplicates.
import { checkDuplicateTombstones } from "../support/duplicate_tombstones.js";

await checkDuplicateTombstones(2);
