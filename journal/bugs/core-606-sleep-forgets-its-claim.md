# A sleep beside a flush forgot its claim (core-606)

- **Found by:** an independent tester (a model), in a recorded run.
- **Symptom:** Without a fault, a sleeping database stayed `awake` without a token, and lost its unstored usage.
- **Cause:** A flush or usage checkpoint that ran just after the sleep had suspended the epoch was fenced, and closed the primary. A closed primary retains no claim.
- **Fix:** Once a release has ended the lease, only that release closes the primary.
- **Tests:** `failover/sleep-beside-flush-retains-claim.slow.js`. It is a race of threads, which the simulation lacks. The script repeats a write that gets 429, which its node on one CPU returned on a loaded machine.
