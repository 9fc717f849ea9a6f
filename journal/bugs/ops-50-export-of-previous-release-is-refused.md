# Import refuses an export of 0.2.0 (ops-50, open)

- **Found by:** The independent check of the operator's tools.
- **Symptom:** An export whose schema uses a missing function or module is refused, although one of 0.3.0 is accepted.
- **Cause:** It has no marker, so it gets the stricter check of a foreign file.
- **Fix:** None. Its header can equal that of any file of SQLite 3.53. [Setting one byte](../../docs/sql.md#imported-schemas) exempts it.
- **Tests:** The script of this id in `tests/regressions/open`.
