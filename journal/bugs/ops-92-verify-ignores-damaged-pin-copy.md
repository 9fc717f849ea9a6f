# `verify` ignored a damaged copy of a pin (ops-92)

- **Found by:** the independent check of the second fixes of ops-53 and ops-70.
- **Symptom:** A fork passed `verify`, although its pin's damaged copy failed the source's purge.
- **Cause:** `ListPinnedLayers` decodes both objects, and `CheckRequiredPins` read only the pin.
- **Fix:** `verify` and the collector also decode the copy. They accept a missing copy, because a fork of an earlier release has none. The purge still fails until the copy is repaired (ops-41).
- **Cost:** One GET per visit of a fork and ancestor that it inherits through.
- **Test:** The script `ops-92`.
