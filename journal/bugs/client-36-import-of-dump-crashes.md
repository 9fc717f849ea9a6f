# The import of a valid dump crashed (client-36)

- **Found by:** the independent check of the client fixes. The fix of stress-06 caused it, so no release has it.
- **Symptom:** `wakedb db import` died with SIGSEGV on a statement whose first tokens crossed a multiple of 128 KiB.
- **Cause:** The tokenizer yields its fiber between slices, but the command reads a dump on a thread without a runtime.
- **Fix:** All code that slices text calls `EndTextSlice`, which yields only on a fiber. From reading, the JSON log could also have yielded
  under the logger's mutex, so it truncates a value to one slice.
- **Tests:** `tests/regressions/import/dump-crosses-buffer-boundary.js` and `LoggingTest.JsonValueIsTruncatedToOneSlice`.
- **Cost:** A value in the JSON log has at most 128 KiB.
