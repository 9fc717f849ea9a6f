# A WebSocket stream refused statements after a commit of 256 savepoints (client-133)

- **Found by:** the independent check of the stream fixes. It is a regression of the fix of client-120.
- **Symptom:** A request with 256 nested savepoints committed with `RELEASE`. The next statement reported a failure or rollback.
- **Cause:** At its depth limit, `TransactionScanner` ignores `RELEASE`, so the request looked like a failed `BEGIN`.
- **Fix:** No refusals start if the results show that no step failed.
- **Cost:** One more pass over the results of such a request. A cursor with that many savepoints still needs a `ROLLBACK` if it has streamed part of its results.
- **Tests:** `streams/deep-savepoints-commit-with-outer-release.js` and `TransactionScannerTest.OnlyCompleteResultsRuleOutAFailedStep`.
