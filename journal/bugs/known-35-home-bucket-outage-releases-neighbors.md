# A database that could not flush ended its neighbors' sessions

**Found by.** The review of the project's own records, which reproduced it.

**Symptom.** 19 s into an outage of a moved database's old bucket, another database lost a transaction and a temporary table.

**Cause.** The node replaces a stream that it cannot trim, and released all primaries unconditionally for that.

**Fix.** It releases each at a moment without a transaction or temporary object, and tries again every 10 s. Appending the blocked tail again
was rejected: a takeover would have to accept repeated records of one epoch from beyond the trim mark, which changes G1 and T5.

**Tests.** `tests/regressions/store/home-bucket-outage-spares-neighbors.slow.js`.

**Cost and limits.** Each attempt delays a database's new writes by about 1 s. The previous stream cannot be trimmed while it runs, so a
database that always has a session is still released after 5 minutes.
