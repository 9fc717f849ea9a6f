# One lost PUT of a large slot stalled commits for 10 s (check-711)

- **Found by:** an independent check (a model) of [the upload budget](../log-congestion.md#the-upload-budget), c3137cc7. No release had it.
- **Symptom:** After a lost PUT or an outage of 0.7 s, a large commit took 10 s. So did other databases' commits of 40 kB.
- **Cause:** Each slot from 288 KiB times out after 10 s. No hedge replaces that timeout above 2 MiB, after the hedges were lost too, or while the budget refuses. Meanwhile the slot fills the bulk window.
- **Fix:** The probe loop starts a second upload of a slot of 256 KiB or more. The slot must have waited, with a valid lease, for 1 s plus twice the latency that recent slots predict for the peak of the bytes in flight, and must be two thirds of the bytes still in flight.
  The first upload continues. If it wins, the link had a queue, and the stream resends nothing for 30 s. The loser sends no further PUT. The bytes are identical, so A2 is unchanged.
- **Cost:** In a burst of 1 MB commits, the p99 during the burst is about 7% higher (second table).
- **Still 10 s:** without a confirmed slot of a similar size, if the second upload is lost too, within those 30 s, or beside other large uploads that never end, such as a second lost slot. Other databases still wait until the resend.
- **Tests:** `LogCongestionTest.LostSlotAboveHedgedSizeIsResent` and `LostSlotIsResentAfterShortOutage`. Their commits take 1.7 and 1.4 s, and 10.2 s without the fix.

The finder's script with real processes, one run each. Cells are the slowest affected commit and another database's slowest, in ms.

| Fault | Before | After |
|---|---|---|
| One lost PUT of 6 MB | 10,339; 10,229 | 1,937; 1,608 |
| Outage of 0.7 s, 1 MB | 10,427; 8,016 | 1,379; 2,394 |
| One lost PUT of 1 MB, store 250 ms slower | 5,305; 4,673 | 2,184; 1,511 |
| One lost PUT of 2 MB, store 120 ms slower | 10,285; 9,759 | 1,782; 283 |

## Attempts

"A later slot was confirmed quickly" was rejected by reasoning. A fair link confirms small slots quickly beside a queue of large ones, and a full bulk window starts no later slot.

Each row adds to the one above. The upload ratio and the p99 during the burst are means over the seeds of `Commits1MBBurst`.

| Rule | Upload ratio | p99, s | Failed seeds | Failed seeds of `Commits50kBBurst` |
|---|---|---|---|---|
| No resend | 1.67 | 5.8 | 0 of 48 | 1 of 48 |
| Resend by the slot's own size | 1.85 | 8.0 | 2 of 16 | |
| By the peak of the bytes in flight | 1.72 | 6.7 | 2 of 48 | 2 of 48 |
| From 256 KiB, only for two thirds of the bytes in flight, and a sample replaces those of up to four times its size | 1.67 | 6.0 | 1 of 48 | 0 of 48 |
| Checked by the probe loop | 1.70 | 6.2 | 0 of 48 | 2 of 48 |

- The first version let the losing upload send a postponed hedge after the slot's confirmation. The tests count those PUTs.
- The first versions had a fiber and a timer for each large slot. That changed the schedule of healthy simulations, and two tests of `database_test` failed. The probe loop adds neither.
