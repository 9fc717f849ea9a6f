# A store pause of 1 s collapsed a lightly loaded cluster (limits-501)

- **Found by:** an independent check of 0.4.0 (a model), with six nodes behind one uplink.
- **Symptom:** The uplink went from 21% to 100% and stayed there. A minute later, most writes failed.
- **Cause:** Each log slot repeated all unconfirmed records, so the upload of a commit grew with the PUT latency, up to 70-fold.
- **Fix:** Repetition ends by age and during congestion, and slots are paced. The [design](../log-congestion.md) has each change's gain and the costs. Hedges of commits stay on: their budget is a fixed share of the requests, and the measured factor of 2.2 includes them.
- **Tests:** `log.Triggers/LogRecoveryTest.*`, `log.LogCongestionTest.UploadedBytesDoNotGrowWithTheLatency`, `overload/commits-recover-from-store-pause.manual.js`.
