# Lint raced with the generation of a header

- **Found by:** `.ci/run` in a fresh clone, with an empty compiler cache, on a loaded machine.
- **Symptom:** clang-tidy reported `'module.h' file not found`.
- **Cause:** `make lint` did not depend on that generated header. The concurrent `make test` usually wrote it first.
- **Fix:** `make lint` depends on it, and `.ci/run` generates it before the stages start.
- **Test:** `.ci/run` in a fresh clone.
