# A superseded process copied purged rows

**Found by.** The independent check of the fixes to the operator's tools.

**Symptom.** A paused process lost its node id. It resumed after a purge, and copied the purged rows into a summary slot.

**Cause.** As in [ops-42](ops-42-purge-skips-superseded-owner.md), for G6.

**Fix.** Every purge applies the same fence to the streams that have a segment in the database's buckets.

**Tests.** The script `ops-43`.

**Cost.** A second listing of the log, and two GETs per stream with segments. One lease wait if such a stream must be closed.
