# A relocation committed a damaged copy of the history

**Found by.** The review of the project's own records, which reproduced it.

**How it showed.** One bit flipped in the read of a history entry. After the originals were collected, a fork at an earlier token got 500.

**Cause.** Only the copies of the current snapshot were verified.

**Fix.** Each round also runs `VerifyHistory` on the target, for the entries since the previous round. Comparing each copy with a second read of the
source was rejected: it doubles the traffic between regions.

**Tests.** `tests/regressions/relocation/bit-flip-keeps-history.slow.js`.

**Cost.** A relocation reads the copied history once more in the target's region. After damage it is repeated in an hour, and damage in the source's
history defers it until that entry expires.
