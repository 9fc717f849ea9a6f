# A status had an older token after its owner's crash

**Found by.** An independent check of the operator tools.

**How it showed.** A restore to that token lacked 20 of 20 acknowledged rows.

**Cause.** Without the owner's answer, the status had the manifest's token.

**Fix.** The token is null then.

**Tests.** `tests/regressions/restore/status-token-survives-crash.slow.js`. `LateRequest.StatusWithoutTheOwnersAnswerHasNoCurrentToken`.

**Cost.** None.
