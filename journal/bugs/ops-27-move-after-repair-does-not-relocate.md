# A move after a repair did not resume the relocation

**Found by.** The independent check of operations.

**Symptom.** After a damaged layer was put back, further moves succeeded, and `data_region` stayed the same for an hour.

**Cause.** A relocation that finds damage waits an hour, so that wakes do not copy the database again and again. A move was the same request.

**Fix.** A move ends the delay. From format level 3, its peer request has a marker for that.

**Tests.** `tests/regressions/relocation/resumes-after-repair.slow.js`.

**Cost.** None.
