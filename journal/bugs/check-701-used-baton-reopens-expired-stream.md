# A repeated write ran twice after its stream had expired (check-701)

- **Found by:** an independent check (a model) of the fix of `client-50`.
- **Symptom:** Without any fault, a copy that arrived after 65 s ran again if the database had had over 1,024 keyed commits since.
- **Cause:** A node forgot a stream after `stream_idle_timeout`, and then resumed it from any of its batons.
- **Fix:** A tombstone has the stream's first unused sequence number. Expired streams leave one too, and it lasts at least 2 minutes from the last use, whatever `stream_idle_timeout` is. `ReinstateBaton` frees only the last baton, where it had freed all of the stream's.
- **Cost:** `libsql` gets its one `STREAM_EXPIRED` after a lost response for 2 minutes instead of 1.
- **What remains:** Above `max_streams` tombstones, and for a baton that a 504 has left valid, only the key refuses the copy. It lasts 16 times as many commits as before while the primary stays ([`check-707`](check-707-restart-fails-idle-connections.md)). The rest is in the known issue `client-50`.
- **Tests:** `DriverGuardsTest.UsedBatonIsRefusedAfterItsStreamHasExpired`.
