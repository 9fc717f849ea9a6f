# Replicas that catch up after a pause exceed `memory_limit` (core-114)

- **Found by:** the check of the slow scripts' margins, with a variant of core-71.
- **Symptom:** A node with 300 replicas is paused for 2.5 s or more, while each database commits 3 MB. It then peaks at 597 to 922 MiB, with a limit of 512 MiB.
- **Probable cause, by reading:** The pause ends the channels, so every replica calls `StreamFollower::ReadRecords` at once. Each reads up to 16 MiB without a reservation or a permit.
- **Failed attempt:** Closing a replica before it applies the records (core-71) does not lower this peak.
- **Fix:** Each read waits for a reservation of three times its chunks. See [one memory budget](../memory-budget.md).
- **Test:** `memory/replica-store-reads-fit-limit.slow.js`.
