# A statement whose pages exceeded the cache timed out on every attempt

Found by the review of the project's own records (K17).

## Symptom

`PRAGMA quick_check` of 94 MiB with a cache of 8 MiB made 2,400 GETs in 60 s, one at a time. With a `memory_limit` of 256 MiB it timed out in 2 of 3 runs.

## Cause

Runahead requests each page once per program. A page that was evicted, before its use or before a second scan, was read serially.
Its window of 16 to 64 MiB, the gaps of merged GETs and the read-ahead of up to 30 MB per miss all ignored the cache's size.

## Fix

A miss of a requested page restarts the passes and drops the queued fetches. If that happens within 4,096 reads of the start or of the previous one, the statement fetches only the blocks that it names, and looks 128 pages ahead.
That window doubles after 8 windows without an eviction, and halves at each one. Starting at 1,024 pages instead made 4.6 times the GETs of serial reads in `DoesNotRefetchEvictedPages`.

| Step | Time with 8 MiB | MiB fetched |
|---|---|---|
| Only request again, and halve the window | over 60 s | 1,837 |
| Also bound the read-ahead by the cache (dropped) | over 15 s | 848 in those |
| Exact blocks, and drop the queue | 29 s | 873 |
| Count cached pages in the window, so that repeated passes do not run further ahead | 23 s | 288 |

With the default cache of 256 MiB it takes 3 s.

## Tests

`known-17`.

## Cost and limits

The statement never merges gaps or reads ahead again. The database's other statements each repeat one pass when the queue is dropped.
