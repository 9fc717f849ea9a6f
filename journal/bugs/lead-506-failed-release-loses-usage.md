# A store error during the release of a retained claim lost its usage (lead-506)

- **Found by:** an independent check of 0.4.0 (a model), with 503s for manifest PUTs during a status request.
- **Symptom:** 200 requests were never counted.
- **Cause:** The claim, which has the only copy of the totals, was removed before its release was sent.
- **Fix:** It stays until its release is decided, but can no longer be resumed. Maintenance repeats the release after `commit_timeout`, and a wake or status does so at once. Undecided releases count towards `max_retained_claims`.
- **Cost:** A wake that meets a running release waits for it, which is one more PUT.
- **Tests:** `database.RetainedClaim.KeepsItsUsageWhileItsReleaseFails`.
