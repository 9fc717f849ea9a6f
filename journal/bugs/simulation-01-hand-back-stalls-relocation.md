# A relocation did not resume after a region's failover (simulation-01)

- **Found by:** the simulation, with seeds 95626249 and 110005023 on 77d28cda: about one seed in 20,000. An independent check (a model) reproduced it on release 0.4.0 as `lead-507`.
- **Symptom:** A database moved to a region that failed before the relocation. After that region's return, the data stayed in the old bucket without a log line.
- **Cause:** Each wake requests a relocation, but a substitute's request reaches no node of the dead region. Its hand-back put the database to sleep, so only the next wake or collection pass repeated the request.
- **Fix:** The substitute repeats it when its primary has closed.
- **Tests:** `database.RegionFailover.HandBackResumesTheRelocationThatTheFailureInterrupted`, `relocation/resumes-when-region-returns.slow.js`.
