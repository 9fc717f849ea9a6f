# A restart of MinIO gave clients 500 INTERNAL (ops-31)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** With 32 clients, 2 to 5 requests got `500 INTERNAL` at each SIGTERM of MinIO, instead of a retryable status.
- **Cause:** MinIO cancels its running requests with HTTP 499, and every unlisted 4xx counted as a final error. A PUT with that status
  also counted as not executed, although it may have been stored.
- **Fix:** `ClassifyError` treats every status that HTTP leaves unassigned, 452 to 499, as undecided.
- **Tests:** `S3ResponseTest.ClassifiesErrors` and `tests/regressions/store/minio-restart-is-retryable.slow.js`.
- **Cost:** None.
