# The backup's lag reached 3.5 s under a job

- **Found by:** the measurement of the fix of [limits-504](limits-504-job-delays-every-backup.md).
- **Symptom:** The manual promises 1 to 2 s. During a migrate job, single commits took 3.2 to 3.5 s.
- **Cause:** Two independent ones.
  - Segments, receipts and reservations had the priority of flushes, which are never hedged. One stalled PUT of a segment delayed every database by its 2 s. An [earlier attempt](../backup-log.md#what-went-wrong) had raised only the priority of reservations, and so saw no gain.
  - A first commit whose reservation took over half an interval missed its segment, and waited a whole interval for the next.
- **Fix:** Those requests have the priority of queries, with late hedges. If such a reservation has ended by the middle of the interval, another segment follows then.

  Lag from each commit to the response for its receipt, in simulated time with the profile `standard`, a round trip of 80 ms and seed 1:

  | Largest lag (p99), s | Before | Hedges | Both |
  |---|---|---|---|
  | A job over 6,000 databases | 3.80 (1.83) | 2.25 (1.87) | 1.99 (1.83) |
  | 3,000, with stalls of 2 s in a tenth of the log's objects and 1% of other requests | 5.72 (3.28) | 3.41 (1.89) | 1.88 (1.71) |
  | 1,000, with 200 ms for each request of a record | 4.00 (2.27) | 2.28 (2.26) | 1.86 (1.83) |

  With seeds 2 and 3, the first row has maxima of 1.96 s.
- **Not chosen:** A second segment after every first commit. It would lower the usual maximum from 1.8 to 1.3 s, but always double the log's PUTs on a busy node.
- **Cost:** A tenth more requests for reservations, which now compete with queries for two GETs in the home bucket. An interval with a late reservation has four PUTs instead of two,
  and uses up reserved slots twice as fast, so at worst each written database renews its reservation every minute.
- **Limits:** The bound is 1.5 intervals and two PUTs, if a reservation takes under one interval. A request whose hedge stalls too exceeds it, and so can a segment above 2 MiB, which is not hedged.
- **Tests:** `BackupLog.StalledRequestsKeepTheLagOfAJobWithinTwoIntervals` and `BackupLog.SlowReservationsKeepTheLagOfAJobWithinTwoIntervals`.
