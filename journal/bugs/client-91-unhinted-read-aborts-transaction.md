# An unhinted read got the bound of a later read (client-91)

- **Found by:** the independent check of the clients. It is the remainder of sql-113, a regression of the fix of core-22.
- **Symptom:** In a deferred transaction with an old snapshot, a batch of an unhinted read, a write and a bounded read got 400 and was rolled back. No answer was wrong.
- **Cause:** The receiving node reduced a request's bounds to one `max_snapshot_age`, and guessed from the text which reads would use the snapshot.
- **Fix:** `max_snapshot_age` is only the header's bound. When a statement is about to read an outdated snapshot, the primary parses that statement's comments.
  This replaces the guess, and the special cases of client-92 and client-100. A forwarded bound per step was rejected, because a 0.2.0 node sends none.
- **Cost:** The comments of such a statement are parsed twice. Every read of a sequence is now checked, not only a leading one.
- **Limits:** Below format level 3, a forwarded request has only its lowest bound, which the primary takes for the header's. The symptom remains there, and a bound of 0 hides the header's. Comments always apply.
- **Tests:** `freshness/unhinted-read-ignores-later-bound.js`, `upgrade/bounds-hold-across-releases.slow.js` for forwarding to and from 0.2.0, and `tests/server/snapshot_age_test.cc`, which sends 580 combinations of statements, bounds and nodes.
