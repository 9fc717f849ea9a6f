# A node accepted a store without read-after-write consistency

**Found by.** The review of the project's own records.

**Symptom.** A node started on a store that cached the absence of a key. Leases and takeovers rely on such a 404.

**Cause.** The check at start never read a key before it wrote it, and read only one key afterwards.

**Fix.** Partial. On 16 keys it now reads, creates, reads, replaces and reads, and refuses the store after one outdated answer.

**Tests.** `tests/regressions/store/start-refuses-cached-absent-keys.js`.

**Cost and limits.** 48 GETs, 32 PUTs and 16 DELETEs per checked bucket at each start. No check can be complete. A store that lags only
later, or only for other regions, answers every probe like a consistent one, and so does MinIO while it has its read quorum. A node that holds
no state cannot tell an old manifest from the current one either (`tests/regressions/open/K23-store-turns-stale-after-start.js`).
