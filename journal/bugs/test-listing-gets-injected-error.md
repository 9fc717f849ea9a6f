# The script of backup-09 did not expect the store's injected errors

- **Found by:** the review of the slow scripts for random failures.
- **Symptom:** `listObjects` threw `500 ... injected by the store profile` or a 503 in 12 of 3,600 calls.
- **Cause:** The test was wrong. The profile `standard` fails 0.1% of all requests, including the script's own 12 listings, so about 1% of its runs would end with a harness error.
- **Fix:** `listObjects` repeats a listing after a 500 or 503. The nodes get the same faults as before.
- **Tests:** No error in 3,600 calls.
