# A 429 for memory that no retry could pass

Found by the checks of the fixes of known-05 and stress-02.

## Symptom

On an idle node with 256 MiB, a `VACUUM` of 100 MB got 429 every time. With 512 MiB, so did reads of 30 to 40 MB, also on 0.2.0, and one of 313 MiB that 0.2.0 had served at 660 MiB.

## Cause

- A statement's memory counted twice until it ended, as a reservation and as resident memory. A write set counted a third time, and could take half of the node.
- A refusal freed 1/16 of the limit, which the cache took back within 6 s.
- A request that could never fit got the same answer as one that met a busy node.

## Fix

- What a statement allocated more than 50 ms ago, its results and its write set count only as resident memory. They stay charged to the database.
- A refusal takes the request's size from the cache and from idle connections, and the cache does not grow for 30 s.
- If a request of over a quarter of the limit is refused again after that, with the cache at its minimum and under a tenth of the limit held by others, it gets 413.

A fixed largest request was rejected: what fits varies by a factor of two with the kind of statement, so it would refuse requests that succeed.

## Tests

`known-05-refused-request-never-succeeds`. [stress-18 and stress-19](stress-18-refusals-after-concurrent-reads.md) amended this fix.

## Cost and limits

A request at the edge of what fits can get 413 once and succeed later. A tenant's refused requests keep the cache small for longer.
