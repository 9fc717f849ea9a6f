# A verify fails repeatedly while its history expires (core-51, open)

- **Found by:** seed 85028766, one of two failures among 100,000 simulation seeds from 85000000 on `0512f6b`. It was not reproduced on real processes.
- **Symptom:** Two attempts through another region, of 52 s and 11 s, got the retryable error "expired during the operation". Nothing was lost.
- **Cause, from reading:** A verify starts again from the beginning if a snapshot that it has not read yet is collected.
- **Fix:** None was tried.
- **Tests:** `simulation.VerifyOutlastsRetention`. Any change of the code can make this seed miss the bug.
