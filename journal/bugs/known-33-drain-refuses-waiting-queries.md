# A drain caused 429s

Found by the review of the project's own records (K33).

## Symptom

At 3,000 reads/s with `max_waiting_queries = 50`, the graceful stop of one node got 33 reads refused on the other.

## Cause

The queries that waited for the wakes of the released databases counted against that limit. Only the check of the store's load had an exception for a drain.

## Fix

While a node of the region drains, and for 5 s afterwards, queries that wait for a wake or a hand-off are counted but not refused.
Membership records that time, because a busy worker can miss a short drain.

## Tests

`known-33`, `WaiterLimit.RefusesNoQueryWhileANeighborDrains`.

## Cost and limits

In that time only `max_connections` and the limit on WebSocket and forwarded requests bound them, also for an unrelated takeover. Waits for the write lock keep the limit.
