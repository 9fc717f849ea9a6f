# An abandoned claim blocked a relocation (lead-508)

- **Found by:** an independent check of 0.4.0 (a model), which dropped the responses to a claim.
- **Symptom:** Every attempt logged that the primary was in use, although there was none.
- **Cause:** The relocation released only a local primary. A claim without one ends only by a wake (C4). A failed owner in the same region likewise ended the relocation silently.
- **Fix:** If the manifest has an owner, the relocation first resolves the primary, which replaces such a claim or takes over.
- **Tests:** `relocation/finishes-after-abandoned-claim.slow.js`.
