# A refused pipeline of three requests got one result (client-160)

- **Symptom:** Inside a transaction, a version 3 pipeline that was malformed or too large got status 200 with one result, whatever its length. `libsql` reports that as an unexpected response.
- **Cause:** The error went into the results so that `@tursodatabase/serverless` keeps its baton, but the requests of an undecoded body cannot be counted.
- **Fix:** It gets a status, because with a [stream URL](../stream-urls.md) that driver can lose its baton safely. Below format level 4 it gets that driver's two results.
- **Test:** `StreamUrlTest.UndecodedPipelineGetsAStatusAndLosesItsTransaction`.
