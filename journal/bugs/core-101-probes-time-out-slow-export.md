# Probes made an export time out on a slow link (core-101)

- **Found by:** the independent check of the core. It is a regression of the fix of core-76.
- **Symptom:** An export of 3 MB got 503 on a link of 126 kB/s. Without probes it took 60 s.
- **Cause:** Only hedged GETs reported a body in progress. Other GETs got probes, which took half of the bandwidth.
- **Fix:** No probe is sent if the pending attempt has received body bytes in the last 5 s.
- **Cost:** One clock read per received part of a body.
- **Limits:** A retried PUT still gets probes while it uploads. A flush of 3 MB takes about 40% longer at 70 and 120 kB/s.
- **Test:** `store/probes-spare-slow-export.slow.js`. It counts probes, because the export fails only in a narrow range of rates.
