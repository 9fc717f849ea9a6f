# A cursor's header preceded its own commit (known-06)

- **Found by:** the check of the project's own records.
- **Symptom:** 40 MB of rows and an `INSERT` gave a header with the previous LSN.
- **Cause:** The headers were sent once 32 MiB were withheld.
- **Fix:** A cursor streams only if no remaining step can advance its token. Otherwise it is withheld to its end.
- **Tests:** `tests/regressions/freshness/cursor-header-token-covers-own-commit.js`.
- **Cost and limits:** A withheld cursor fails above 256 MiB, or if memory is short.
