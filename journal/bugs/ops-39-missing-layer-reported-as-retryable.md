# `verify` and `export` reported a missing layer as retryable

**Found by.** The independent check of the operator's tools.

**Symptom.** They got 503 "garbage collected" for a lost layer that was inherited from a deleted source, or that only the retained history listed.

**Cause.** After a 404, their reader checked whether the current manifest of the layer's writer listed it. That is the wrong question for a fork and for the history.

**Fix.** Their reader reports every missing layer as corruption. Exports, verifications and relocations already turn that into 503 if their snapshot is no longer retained.

**Tests.** The script `ops-39`.

**Cost.** None.
