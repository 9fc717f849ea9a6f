# Dropped pongs delayed peer calls after every pause (core-50)

- **Found by:** the independent check of the fix of client-81, of which it is a regression.
- **Symptom:** Long after a link had been saturated, each pause of the primary made a small forwarded write wait for 3 to 10 s.
- **Cause:** A resumed node waits for as many pongs as it has sent pings. A full send queue dropped pongs, and each missing one cost a round trip after every pause.
- **Fix:** A pong that does not fit is counted, and sent with the next one.
- **Cost and limits:** A 0.2.0 caller still drops pongs.
- **Tests:** `tests/regressions/failover/calls-resume-after-lost-pongs.slow.js`.
