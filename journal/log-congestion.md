# The log on a congested uplink

## Problem

Six nodes that used 21% of a shared uplink never recovered from a store pause of 1 s (`limits-501`). Each slot [repeated](group-commit.md#repeating-unconfirmed-records-a6) all unconfirmed records,
so the bytes of a commit grew with the PUT latency, which those bytes then raised. And 40 commits of 2 MB were uploaded at once, filled the window of 64 slots, and stopped the lease probes (`limits-502`).

## Method

`log_test --gtest_filter='*LogRecovery*:*BulkCommit*:LogCongestion*'` runs the real writer and store scheduler in virtual time, on the profile `standard` behind a shared link, which is fair between requests or FIFO.
Records have 1,200 incompressible bytes. Each cell is one seed. A column without a change has that one constant disabled, and "Before" is the writer of 0.4.0. The model has no connections and no CPU time.

## Changes

| Change | Rule |
|---|---|
| Age | A record is repeated for 4.5 batch intervals (63 ms). |
| Congestion | If no slot has overtaken an unconfirmed one for 200 ms, nothing is repeated for 2 s. |
| Pacing | Once half of the window is in use, slots are apart by an eighth of the oldest one's age. |
| Bulk window | A database's records beyond one segment wait in a round-robin queue behind the others. As many bytes of them are in flight as were confirmed in the last 500 ms, and at least 4 MiB. |
| Probe slot | The last slot of the window is never attempted, so F1 can always probe it. A1 and F1 are unchanged: the writer only uses less than A1 allows. |
| Share | A database waits when it holds as many unconfirmed bytes as are free. |

Uploaded bytes per byte of a record, at 200 commits/s:

| Added store latency, ms | Before | Without age | Without congestion | All |
|---|---|---|---|---|
| 0 | 4.4 | 4.3 | 4.3 | 4.3 |
| 50 | 8.4 | 8.1 | 6.4 | 6.4 |
| 150 | 17.3 | 2.2 | 7.3 | 2.2 |
| 800 | 71.3 | 2.5 | 5.4 | 2.2 |

Commit p99 in ms, 10 to 15 s after the trigger's end. It is about 90 to 135 before the trigger.

| Nodes × commits/s | Link in use | Trigger | Before | Without age | Without congestion | Without pacing | All |
|---|---|---|---|---|---|---|---|
| 6 × 70 | 20%, fair | Pause of 1 s | 13,450 | 93 | 90 | 92 | 91 |
| 6 × 70 | 50%, FIFO | Pause of 1 s | No commit | 99 | 92 | 93 | 88 |
| 6 × 70 | 50%, fair | Pause of 10 s | 23,803 | 92 | 90 | 8,856 | 94 |
| 6 × 70 | 50%, FIFO | 5 times the load for 3 s | No commit | 13,289 | 16,303 | 89 | 93 |
| 6 × 70 | 75%, fair | Pause of 1 s | Collapsed without it | 529 | 783 | 687 | 220 (440 before it) |
| 40 × 10 | 50%, fair | Pause of 3 s | No commit | 133 | 542 | 139 | 143 |
| 2 × 800 | 50%, FIFO | Pause of 3 s | 3,639 | 94 | 88 | 90 | 88 |
| 2 × 800 | 50%, fair | 5 times the load for 3 s | 4,301 | 90 | 84 | 92 | 85 |

Each of the three is needed for some row. The age alone leaves a second stable state, because a congested stream still uploads 1.7 times as much as a healthy one.

Large commits on a fair link of 12.5 MB/s for 10 s. Cells are the p50 / p99 in ms of another database's commits; the MB/s of the large ones.

| Databases × commits × size | Before | Without a lease before, s | Without bulk window | Without pacing | All |
|---|---|---|---|---|---|
| 1 × 40 × 2 MB | Nearly none commits; 0 | 8.6 | 159 / 254; 0 | 49 / 167; 7.8 | 59 / 160; 8.6 |
| 30 × 1 × 2 MB | 109 / 258 for the few that commit; 6.0 | 8.4 | 188 / 420; 4.0 | 48 / 237; 8.2 | 57 / 154; 8.8 |
| 1 × 400 × 100 kB | 7,096 / 7,661; 4.0 | 7.8 | 114 / 188; 2.4 | 74 / 563; 8.9 | 88 / 310; 9.9 |
| 1 × 2 × 20 MB | 917 / 2,924; 8.0 | 4.1 | 135 / 438; 8.0 | 69 / 1,258; 8.0 | 87 / 244; 8.0 |

With the probe slot, the lease never lapsed. Without the bulk window, the uploads share the link until they time out, and are sent again.

## Larger records

An independent tester (a model) broke the first version twice. The tables above are of that version, and the final one is within their noise.

| Find | Cause | Change |
|---|---|---|
| `core-620`: on a store that takes 1 s more, 139 of 750 commits of 700 kB failed | With a latency L, each round multiplied the bulk window by 500 ms / L. | The window spans two round trips of a lease probe as well. |
| `core-621`: after a burst, commits of 50 kB to 1 MB on 8 nodes never recovered, as on 0.4.0 | Uploads that shared the link timed out, were hedged, and were sent again: 502 MB for 24 MB. | A new slot times out no earlier than three times the slowest recent one. Every record of 32 KiB is bulk. During congestion the window's floor is 512 KiB, and slots are not hedged before their timeout. |

A second tester then broke these changes in turn: see [`record-602`](bugs/record-602-slow-puts-fail-larger-commits.md) and [`record-603`](bugs/record-603-lost-put-stalls-commits.md). Each rule that took one latency for a signal had a store on which that latency meant something else.

Commit p50 in ms in the model, 10 to 15 s after five times the load, on a link that is 40% used:

| Nodes × commits/s × size | Longer timeouts | Also a window from 32 KiB per database | Also fewer hedges |
|---|---|---|---|
| 8 × 4 × 50 kB | 14,866 | 5,774 | 1,053 |
| 4 × 3 × 300 kB | 3,819 | 103 | 107 |

So the first row misses X6 at 40%, where the backlog alone needs 6 s of the link. The test uses 30%, like the tester's script.
A window from 32 KiB of a database's unconfirmed bytes also held its small commits behind others' large ones (p99 7,206 ms), so the size of the record decides. A floor of 512 KiB at all times reached 113 MB/s on the fast link instead of 133.

With real processes on a busy machine, one run each, the tester's script now recovers 10, 20 and 35 s after the burst for commits of 50 kB, 300 kB and 1 MB. **X6 asks for 10 s,** and a later run with 1 MB had not recovered after 45 s.
They still upload 1.5, 1.8 and 2.6 times their bytes, because the slots that start before the first late confirmation time out.

## The upload budget

Those rules needed a recent slow slot, which a node with one commit in 5 s does not have. A hedge and a timeout both assume that the upload is lost, and a sender cannot see its progress: the kernel, or the script's proxy, takes 1 MB at once.

| Change | Rule for slots of 32 KiB or more |
|---|---|
| Timeout | 1 s, plus 1 s per 32 KiB or twice the last slot's latency, and at most 10 s. It replaces the timeout from recent slots. |
| Budget | A hedge adds its size to a debt, and each confirmed byte repays a sixth of one, or a whole one if its slot took under 100 ms. A slot is hedged once it has waited 1 s per 128 KiB of debt. It replaces the ban on hedges during congestion. |
| Pause | Nothing is hedged while the store answers nothing. For 10 s afterwards, a hedge's own size counts as debt. Without that, eight nodes sent 13 MB of hedges into the backlog of a pause. |

In the [simulation of whole nodes](overload-simulation.md), at 40% of the uplink, with five times the load for 3 s. Cells are the commit p99 in ms from 10 s after the burst, for seeds 1 to 3. It is 340 to 820 and 115 to 165 before.

| Eight nodes | Neither | Only the budget | Only the timeout | Both |
|---|---|---|---|---|
| 1 MB | No commit | No commit | 6,351; 9,534; 6,760 | 355; 454; 430 |
| 50 kB | 79 to 95% fail | 5,556; 3,774; 208 | 152; 165; 164 | 135; 136; 196 |
| Uploaded bytes relative to normal, 1 MB. The burst alone gives 1.4. | 3.9 to 4.9 | 3.8 to 4.1 | 2.3 to 2.4 | 1.5 to 1.7 |

With real processes, one run each, the script of `core-621` had half of its commits fail 45 s after the burst on c6889ed0, and had uploaded 350 MB for 83 MB. Now the p99 is 251 ms from 5 s after it, against 333 before it, with 143 MB for 113 MB.
From 30 s on, that run's flushes took another 37 MB, and raised the p99 to 1,342 ms. They are no effect of the burst.

On a healthy store, at 10 commits/s, the p99 of 40 kB stays 131 to 140 ms (122 to 142 without the budget). That of 300 kB was 147 to 168 instead of 130 to 149, because some hedges came later.
These figures precede the faster repayment. It was added when the debt of a burst delayed a hedge 10 s later, and failed `LogRecoveryTest` with a p99 of 772 ms.
A lost PUT above 2 MiB, which is never hedged, was repeated after 10 s instead of 1.5 to 5 s, until [`check-711`](bugs/check-711-lost-large-slot-stalls-commits.md). When all PUTs suddenly take 3 s (`record-602`), no commit fails, but the p50 of the first 25 s is 11 s instead of 8.2 to 8.5, for a reason that was not found.

### A long overload

Five times the load for 40 s, at 40%, on four nodes, still collapsed with those rules. A queued record is uploaded even if its request has timed out. And each node took the others' queue for its round trip, so its window grew with that queue.
Cells are the failed commits in percent, for seeds 1 to 3. Each row adds to the one above.

| Change | From 30 s after it: 100 kB | 1 MB |
|---|---|---|
| Timeout and budget | 81; 81; 77 | 100; 76; 100 |
| A large commit waits outside the log while eight windows are queued | 69; 36; 82 | 91; 100; 100 |
| Those windows are the confirmed bytes, not the floor of 4 MiB | 38; 38; 99 | 100; 100; 100 |
| A late confirmation counts as congestion | 35; 31; 70 | 87; 100; 71 |
| For 5 s after a writer's timeout or refusal, that database's large commits are refused without a wait | 0; 0; 0 | 18; 52; 100 |
| The round trip rises only after two slots of nearly equal latency. From 20 s after it. | 0; 0; 0 | 0; 0; 0 |

The last row's p99 is still 3 to 9 s for 1 MB, so **an overload that long takes over 20 s to end.** On the final rules, one of four seeds with 1 MB still had failures from 30 s after it. Without any measured round trip, the p99 was normal by then, but that is the bug `record-602`.
"Late" first meant 500 ms, which raised the p50 of 700 kB on a store with PUTs of 2 s from 2.0 to 4.9 s. It now means later than the window's interval.
A timeout of up to 25 s changed nothing in the last row. A queue of four windows made 8 of 1,875 commits fail in the script of `record-602`.

### Flushes in a long overload

The script of `core-623` has flushes, which the simulation lacks. A flush stores the tail's records for restores, and its pages. So the script's load of 40% needs over 80% of the link in the long run, and its burst leaves flushes of over 200 MB.

| Change | Rule |
|---|---|
| Timeout | `UploadPacer` measures how much longer large PUTs take than small ones. A transfer's PUT gets eight times that time, and at most 60 s. One stalled request does not count. |
| Pacing | While large commits upload at 1/k of 5 MB/s, transfers start at 1/k of the commits' rate, and at least an eighth. The estimate halves in 4 s without commits, because writers may be waiting for a flush. |
| Round trip | The log's round trip is at most the latency of a small PUT, such as a heartbeat. Slots on a saturated link are steady too, so that test alone let all nodes raise each other's windows. |
| Queue | The limit of queued bulk bytes is divided by the number of intervals that a slot took because of its size. |

In `UploadPacerTest`, eight nodes saturate 5 MB/s with commits, and flush 96 MB:

| | Neither | Only the timeout | Only pacing | Both |
|---|---|---|---|---|
| Attempted MB | 896 | 96 | 448 | 96 |
| Commit p50, s | 6.5 | 6.4 | 3.2 | 2.8 |

The last two rules reduce the backlog of `SaturatedUplinkIsNotTakenForASlowStore` from 344 records to at most 35. With real processes on a busy machine, one run per row:

| Rules | Commits that succeed 10 to 20 s after the burst, and that fail | Later | Attempted MB of slots, per confirmed MB | Failed attempts of flushes |
|---|---|---|---|---|
| Before | 1; 18 | | 1.5 | |
| The same | 5; 22 | | 1.4 | 70 of 72 |
| Timeout and pacing | 0; 48 | None succeeds until 50 s | 1.7 | 0 |
| All | 20; 4 | None fails. The p50 is 1.8 to 7.2 s until 40 s. | 1.1 | 0 |
| The same | 22; 0 | None fails. The p50 is 2.2 to 6.2 s until 40 s. | 1.1 | |
| All, with tails too large to be flushed | 35; 0 | Normal from 15 s | 1.1 | |

- **Wrong guess:** that flushes were the only cause. Without their load the log's windows grew until slots passed their timeout of 10 s.
- **Rejected by reasoning:** a rate for flushes that ignores the commits' own rate. Commits that saturate a fast link are slow too, and would have left flushes 5 MB/s.
- **X6 is still missed.** Writers wait up to 10 s outside the log, and that backlog takes 15 s. Refusing them sooner would fail a few closed-loop writers on a slow link, and was not tried.
  Then the flushes fill the link. A node with few commits has few samples, and yields too little. At over 80% no schedule ends that soon.
- With PUTs of 3 s (`record-602`) no commit fails, and the p50 is still 11 s. If only the log's PUTs are slow and a node has no small commits, its heartbeats now bound the round trip, so its bulk window stays small. That case was not measured.

## Leases beside stalled slots

Heartbeats, lease probes and slots had one priority and one connection pool. By the code, permits are no limit: that priority has 2,048 per direction, and the probe slot keeps F1 possible. The pool was one.
Six nodes commit 200 times a second, and the store holds back the PUTs of slots for 10 s. Cells are the p99 of cached reads in ms, for seeds 1 and 2.

| Duration of a handshake, ms | One pool | A second pool |
|---|---|---|
| 300 | 0; 0 | 0; 0 |
| 700 | 811; 1,268 | 0; 0 |
| 1,500 | 2,739; 2,880 | 0; 0 |

Each connection that a probe released went to a waiting slot, whose timeout closed it. No run had a takeover. Heartbeats now always use a second pool, which they keep open, and a probe uses it if the slots' pool has no idle connection.
Sending every probe there was rejected, because an idle node's first commit would then need a handshake. The cost is one or two connections per node. No rule of the protocol changed.

## Cost

| `log_benchmark`, `standard`, p50 / p99 ms | Before | After |
|---|---|---|
| 500 databases | 45.5 / 83.9 | 45.6 / 83.4 |
| One database at 10,000/s | 53.8 / 107.9 | 54.5 / 107.1 |
| The same with an interval of 4 ms | 37.5 / 63.8 | 38.5 / 87.7 |

- Commits of 2 MB on a link of 200 MB/s reach 131 MB/s in their first 2 s, against 147, because the bulk window starts at 4 MiB.
- A commit of 32 KiB or more can wait for its turn behind other databases' large ones.
- On a store whose PUTs always take over 200 ms, nothing is repeated, and ordinary hedges take that role.
- In an outage of writes alone, a node now keeps its lease. So it refuses new commits when half of its window has had no confirmation for 6 s, where it relied on the lease's lapse.

## Rejected and wrong guesses

- **At most four copies, counted in slots.** By reasoning: a quiet node's four slots can span seconds, so a fleet of quiet nodes would still upload four times as much in a queue as outside one.
- **Stop repeating above a baseline latency.** It needs an estimate that a lasting queue corrupts. That no later slot has overtaken a slow one needs none.
- **Probe an attempted slot when the window is full.** Unsafe: that slot can have landed, been taken over and been deleted, so its 404 proves nothing.
- **A separate slot only for records that fill a segment.** Commits of 100 kB then shared slots with the small ones, whose p99 was 1,266 ms. Bulk records now get their own slot whenever they can fill one.
- Reserving the probe slot in every test removed the readers' coverage of a full window, which 0.4.0 still writes. `reserves_probe_slot` is off in the tests with small windows.
