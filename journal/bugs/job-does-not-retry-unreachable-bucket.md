# A job did not retry a database whose bucket was unreachable

- **Found by:** [the second independent check of 0.4.0](../second-check-of-0.4.0.md#finds) (a model).
- **Symptom:** During an outage of a region's bucket, a fleet job counted that region's databases as failed without a retry.
- **Cause:** The worker's retry loop did not cover the error of an unreachable bucket.
- **Fix:** 424b326e retries it for 2 minutes. The databases of a region share that time, so a lost bucket delays those of other regions only once. See [the jobs page](../../docs/jobs.md).
- **Test:** `FleetJob.RetriesAnUnreachableBucketForOneTimeoutOfItsRegion`.
