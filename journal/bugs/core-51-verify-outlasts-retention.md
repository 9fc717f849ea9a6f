# A verify fails repeatedly while its history expires (core-51)

- **Found by:** seed 85028766, one of two failures among 100,000 simulation seeds from 85000000 on `0512f6b`. It was not reproduced on real processes.
- **Symptom:** Two attempts through another region, of 52 s and 11 s, got the retryable error "expired during the operation". Nothing was lost.
- **Cause:** A verify failed if garbage collection deleted a history entry that it had not read yet. The oldest entries expire first and are read last.
- **Fix:** If the manifest no longer retains the unreadable entry, the verify succeeds: it has read every newer entry.
  A deletion or relocation during the verify still gives the retryable error, and so does the expiry of the snapshot whose pages it is reading.
- **Cost:** One more read of the manifest in that case.
- **Tests:** `Restore.VerificationSucceedsIfUnreadHistoryExpires`, and the seed in `simulation.VerifyOutlastsRetention`.
