# A listing showed the token of the last flush

**Found by.** An independent check of the operator tools.

**How it showed.** A restore to a listed token lacked 20 of 20 acknowledged rows.

**Cause.** A listing reads only manifests.

**Fix.** The token of an awake database is null in a listing.

**Tests.** `tests/regressions/restore/listing-shows-no-stale-token.js`.

**Cost.** None.
