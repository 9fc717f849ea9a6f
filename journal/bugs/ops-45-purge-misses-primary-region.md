# A purge without a manifest missed the log of the primary region

**Found by.** The independent check of the fixes to the operator's tools.

**Symptom.** A database had moved, but its relocation had not begun. After the purge of its damaged manifest, the primary region's log held the rows.
The same followed an interrupted purge whose name was reused, without damage.

**Cause.** A reconstructed manifest named the home region as its primary region.

**Fix.** It names no primary region, and the purge then erases the log of every bucket.

**Tests.** The two scripts `ops-45`.

**Cost.** Such a purge lists every bucket's log, and needs the running nodes of every region.
