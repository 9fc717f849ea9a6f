# A session with a temporary table blocked a relocation

**Found by.** The review of the project's own records, which reproduced it.

**How it showed.** There was no relocation after 120 s and 14 attempts.

**Cause.** The release waited for every session with state.

**Fix.** After five deferrals, a primary that is still in use is released like for a move.

**Tests.** `tests/regressions/relocation/finishes-beside-open-session.slow.js`.

**Cost.** That release ends such sessions.
