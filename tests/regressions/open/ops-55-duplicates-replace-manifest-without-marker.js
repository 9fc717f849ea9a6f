// Duplicates of both of a creator's tombstone PUTs arrive after the loss of the manifest, and there is no creation marker, as after a
// crash of the creator. Queries then get 404, and the name can be reused. CONTROL=1 discards the duplicates.
import { checkDuplicateTombstones } from "../support/duplicate_tombstones.js";

await checkDuplicateTombstones(2, { losesMarker: true });
