# libsql dropped a statement's bound (client-504)

- **Found by:** an independent check (a model).
- **Symptom:** Under a default bound, 10 of 10 prepared reads with `/*+ max_staleness_ms=0 */` were stale.
- **Cause:** The driver prints each statement from its syntax tree, without comments. Only the `describe` of `prepare()` has them.
- **Fix:** If that `describe` has a stricter bound than the default, its response's `base_url` has that bound. A minimum token counts as 0. The driver keeps the URL, also across a `close`.
- **Tests:** `drivers/libsql-hint-lowers-default-bound.slow.js`, `DriverGuardsTest.HintThatLibsqlDescribesLowersTheDefaultBoundOfItsUrl`.
- **Cost:** All later reads of that connection have the stricter bound, because a request does not show which statement was prepared with it.

| Other option | Why not |
|---|---|
| Refuse the `describe` | A right answer is possible. |
| A flag in the checkpoint | It needs format level 5, and a node of 0.4.0 would drop it. That node already obeys the URL. |
