# A forwarded read that was repeated after a partition counted twice (record-502)

- **Found by:** an independent check (a model).
- **Symptom:** 100 reads across a link that was blocked for 4 s raised `usage.requests` by 200.
- **Cause:** The router repeats a read if its peer had stopped answering before it was sent. That shows that the read did not cause the failure, but not that it will never run: TCP delivers it when the partition ends.
- **Fix:** Each forwarded read has a ticket, its repetition has the same one, and the executing node counts a ticket once. A repetition on another node does not count. That includes a replica that answers after its forward has timed out. [The design](../usage-accounting.md#repeated-reads) has the options.
- **Noticed with it:** A replica did not count a read that failed for good, such as one above a limit, although the primary does. It now does.
- **Cost:** About 15 bytes and two short critical sections per forwarded read, and up to 64 KiB per sending node. It needs format level 5. Local reads take no lock.
- **Tests:** `Usage.ReadThatIsRepeatedAfterAPartitionCountsOnce`, with each direction blocked, and `RequestTickets.EachCountsOnceInAnyOrder`. The original script counted 100.
