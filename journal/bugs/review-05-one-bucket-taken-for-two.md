# One bucket under two spellings was taken for two

**Found by** the independent review of other systems' bugs. With a trailing slash on one endpoint, each deleted database was listed twice and could not be undeleted.

**Cause.** Stores were shared by the text of their settings, and the rest of the code compares buckets by the address of their `ObjectStore`.

**Fix.** Stores are shared by their resolved location. Two host names of one server are detected by the [bucket's id](ops-01-missing-region-store-entry.md), and prevent the start. Merging them instead would need every bucket to answer at start.

**Tests.** `review-05` and `ops-01` in `tests/regressions/quick`.

**Cost.** A configuration that names one bucket through two hosts must use one.
