# DELETE and verify ignored their body

- **Found by:** the independent checks of release 0.2.0, as a lead without a script.
- **Symptom:** `DELETE` with the body `{"purge": true}` erased nothing. `verify` ignored its body too.
- **Cause:** Both handlers take their options from the query, and neither read the body.
- **Fix:** Both call `ReadEmptyBody`, so a body with a field gets 400 (853e722).
- **Tests:** `tests/regressions/restore/deletion-refuses-body-fields.js`. It also checks `?id=` of a deletion, and the [token of a listing](ops-17-listing-shows-stale-token.md).
