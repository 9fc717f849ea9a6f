// Duplicates of both of a creator's tombstone PUTs arrive in order after the loss of the manifest. Queries must not get 404,
// and the name must stay in use. CONTROL=1 discards the duplicates.
// Bug id: ops-55.
import { checkDuplicateTombstones } from "../support/duplicate_tombstones.js";

await checkDuplicateTombstones(2);
