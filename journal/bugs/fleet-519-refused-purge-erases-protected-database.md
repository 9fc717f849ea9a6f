# A purge that gets 409 erases the protected database (fleet-519)

- **Found by:** an independent check (a model), on 77d28cda.
- **Symptom:** A purge waited on the owner for a transaction, a peer link broke, and a `PATCH` set `delete_protection`. The purge got 409, and the database was erased seconds later. Without any fault, the owner also deleted a database whose protection or expiry changed during that wait.
- **Cause:** The owner checked the policy of its wake when the request arrived. After a conflict of its CAS it converted whichever manifest it had read. The caller returned the refusal of a retry although an earlier attempt was pending.
- **Fix:** rule D5. The owner checks each manifest that its CAS would replace, and otherwise flushes and releases the database. A pending deletion ends with its call. The caller ends the epoch before it reports a refusal, because the protection could be lifted again before the owner's CAS. See [the design](../action-conditions.md).
- **Cost:** a refused deletion of an awake database can put it to sleep. If the owner is unreachable, the answer is 504 instead of 409.
- **Tests:** `ActionConditions.OwnerKeeps*`, `ActionConditions.RefusalIsFinalAlthoughAnEarlierAttemptReachedTheOwner`, `purge/refused-purge-keeps-protected-database.slow.js`, `specs/action_conditions.pml`, and the simulation's fleet workload.
