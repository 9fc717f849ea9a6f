# Requests during the outage of one bucket

## Problem

Every step of an administrative request retried until its deadline of 30 s, or 2 minutes for a purge. With one of three buckets paused, listings, moves, forks and the purge
of a healthy region's database hung that long, and their errors named a key but no bucket. A write to a database of that bucket waited 20 s, and then had an unknown outcome.

## Options

| Option | Result |
|---|---|
| Shorter deadlines | Rejected. They cannot tell an outage from a slow step, such as a large listing. |
| A circuit breaker for every request to a remote bucket | Rejected by reasoning. Flushes, takeovers, relocations and page reads would fail in outages that they now outlast. |
| A check of each bucket before a request starts | Rejected. It adds a round trip between regions, and the caller would have to know which buckets a purge will need. |
| A breaker in the store client, which a request opts into | Chosen. |

A read with `fails_if_unreachable` that has waited 1 s starts one GET of a fixed key. If no attempt of any request is answered during its 3 s, the bucket is unreachable
until the next answer. Without the GET, one stalled LIST on an idle bucket would look like an outage.
Later requests share further GETs, and wait 1 s for an answer. The first version refused them at once, and so refused a request that was sent just after the outage had ended.
A write is refused only before it starts. `RetryUntilDeadline()` does not retry this error. It is marked in its message, because a new error code would not reach nodes of the previous release.

## Listings and purges

A database's primary region is only in its manifest, so a listing of one region cannot be sure about a name in an unreachable bucket. Location hints are not reliable enough to decide it.
The listing therefore omits those names and reports the bucket's region. A listing without a filter, which older clients send, fails instead.

A purge by name searched every bucket for earlier databases of that name. The tombstone already says whether there was one (R1), so the search now skips an unreachable bucket if there was none (`purge_scope.pml`).

## Writes

A stream that has had no answer for the lease plus the timeout of a probe, 6 s, makes new commits wait before it appends them. They then get 503 without effect, or proceed when the store returns.

## Measurements

Three regions with two nodes and a store each, 80 ms apart, profile `standard`. One store is paused, and requests go to another region. One run on a shared machine.

| Request, 35 s into the outage | Status | Seconds |
|---|---|---|
| Listing of the healthy region | 200 | 3.2 with the store killed; 5.3 as the first request of the outage |
| Creation there; purge there | 201; 200 | 1.4; 4.3 |
| Move, fork, export of the failed region's database | 504, 503, 503 | 2.0 each |
| Write to it | 503 | 10.1 |
| That write, after the store has resumed | 200 | 0.5 |
| With the catalog's bucket paused: creation, listing | 503 | 4.0 as the first request |
