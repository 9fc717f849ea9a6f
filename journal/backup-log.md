# Locating commits in the backup log, and detecting their loss

## Problem

A node's backup log is shared by its databases, and in 0.4.0 a record named only the log. Three things followed:

- A restore, a status and a purge read the header of every retained segment. One database that waited for its first copy retained all of them: 14,000 after four hours (backup-507).
- A restore and a status decoded all of a database's records into memory (backup-504, backup-508).
- An absent segment could be collected, never written or lost, and a gap in the LSNs could be a bulk commit. So a loss gave an earlier state without an error (lead-504).

Also, a database's first commit waited for its entry in the record, in one FIFO queue with all copies (limits-504).

## Options

Only the chosen ones were built. The figures of the others are estimates.

| Decision | Options | Choice |
|---|---|---|
| Finding segments | A first slot in the entry, advanced with the snapshot: an awake database that was written once has no last slot, so it still reads all later segments. A pointer from each chunk to the previous one: 60 serial GETs for a minute's tail. An index object for each log, rewritten each second: about 2 MB with 60,000 written databases, which grows with others' writes again. Reserved ranges of 128 segments in the record. | Ranges. They cost a PUT per written database and 112 segments, and a restore reads at most 128 headers for each range in which its database was written. |
| Listing a range | Keys have unpadded decimal slots. A new key format would need level 5 and two readers. Slots that start at 10^12 sort numerically, and 0.4.0 reads them. | The offset. It also tells a log with receipts from one of 0.4.0. |
| Detecting a loss | The previous LSN in each chunk, or the previous directory in the next segment: neither shows the loss of the last segment, which has the token of the status. Reporting a commit only after the next segment adds 1 s of lag. The last LSN in the record is a PUT per database and second. A second, small object after each segment. | That receipt. It adds one PUT per node and second, and a round trip to the lag. It must follow the segment: one that landed alone in a crash would report a loss that is none. It names the whole run of stored LSNs, so a later one also shows the loss of an earlier pair. |
| A long log | Stop logging beyond a limit, and report a lag: that discards commits which could be saved. Send nothing before the first snapshot: the backup is then hours behind when that arrives. Apply the log in batches. | Batches of one transfer buffer, each stored as a layer. The first 4 MiB are read before the creation starts, so a usual restore still starts over by itself after a race with collection. |
| A job's load | Make jobs wait for the backup: that does nothing for a wake storm. Give the entries a queue of their own. | The queue, with 1,024 tasks. Copies that only shorten a log yield to those on which a restore depends. |

## Measurements

Single runs of the bugs' scripts, on three cores of a busy machine.

| | Before | After |
|---|---|---|
| Restore with a log of 600 MB, on a node of 512 MiB | 503 after 30 s | 201 after 7.3 s |
| Restore of a sleeping database beside 3,600 objects of the log, with GETs of 600 ms | 503 after 30 s | 201 after 3.0 s, without a GET of the log |
| Lag during a migrate job over 6,000 databases | 5.0 s after 15 s, 7.3 s after 21 s, and rising | 1.1 to 3.5 s in two runs, and not rising |

In simulated time, with 500 wakes that write per second and the profile `standard`, the lag of 600 sampled commits was 1.3 s at p50, 1.9 s at p99, and at most 3.2 s.

## What went wrong

- A reservation that the owner read back from the record was unsafe at the change to level 5: after a PUT with an unknown outcome, the record could have a bounded range while the owner still wrote without a bound.
  An owner now uses only the reservations that it has made itself, also at level 4.
- The largest lags looked like waits for connections, which open slowly for background requests. Sending a reservation's requests to `backup_store` with the priority of a query changed nothing:
  1.9 s at p99 and at most 3.7 s in simulated time, and at most 3.2 s under the job. It was dropped. Single slow requests among the six serial ones are the probable cause. [A later fix](bugs/backup-lag-exceeds-two-intervals.md) confirmed that.
- With two tasks that read the record, the older result could be applied last. A mutex for each database orders them.
- The first rule for deferring a copy also deferred that of a bulk commit, if it was the first write that the node had captured.

## Limits that remain

- The loss of both objects of the last segments is not detected, nor is the loss of a segment of 0.4.0. Nothing else has recorded them.
- A restore needs time in proportion to its own log, for at most `write_statement_timeout`. If the original is live and its log is collected meanwhile, a long restore gets 503, and its repetition is short.
- A purge reads the retained segments between its database's first and last range in each log. It stores its progress, except in a log of 0.4.0.
- A damaged segment without a receipt stays as a marker of 22 bytes.
