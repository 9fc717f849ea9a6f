# After a failed wake, a status stays `awake` without a token (record-605)

- **Found by:** an independent tester (a model), in a recorded run. Release 0.4.0 has it too.
- **Symptom:** That lasts until the database's next query. No data is lost.
- **Cause:** The claim was stored but never confirmed, so its node has neither a primary nor a retained claim. Only a wake replaces it (C4).
- **Open.** Not tried: a node releases a claim that it has failed to confirm.
- **Tests:** `open/record-605`.
