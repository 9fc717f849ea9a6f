// A duplicate of a creator's create-only PUT arrives after the loss of the manifest. Queries must not get 404, and the name must not
// be reusable. CONTROL=1 discards the duplicate.
// Bug id: ops-55.
import { checkDuplicateTombstones } from "../support/duplicate_tombstones.js";

await checkDuplicateTombstones(1);
