# Replica reads of a sleeping database were not billed (fleet-503)

- **Found by:** an independent check (a model).
- **Symptom:** After a deletion, 6 of 406 requests were billed. A change, a move or a revocation lost one or both replicas' usage.
- **Cause:** A closing replica made one attempt to add its usage to the manifest, and only if that was live and had no owner. The notice that closes it follows exactly the operations that break this, and closes all replicas at once, so their swaps conflicted.
- **Fix:** `UsageReporter` tries for 5 minutes, and has a destination for each state: the manifest, the owner, or an object beside the deleted database's final usage. [The design](../usage-accounting.md#reports-of-a-closed-replica) has the options.
- **Cost:** A control operation and a key suffix, both of format level 5. One permanent object of about 100 bytes for each replica that closes with usage after a deletion. A report to a failed owner causes its takeover.
- **What remains:** A report whose call to the owner has an unknown outcome is not repeated, and a node that stops loses its reports. Both are in `docs/usage.md`.
- **Tests:** `Usage.ReplicasOfADeletedDatabaseAddToItsFinalUsage`, `ReplicasDoNotChargeTheNextDatabaseOfTheirName`, `ReplicasThatCloseTogetherBothReport`, `ReportWithAnUnknownOutcomeCountsOnce` and `ClosedReplicaReportsToALaterOwner`. The original script billed every request of its four databases.
