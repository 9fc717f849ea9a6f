# After a bucket's replacement, one name had two live databases (ops-80)

- **Found by:** the independent check of the fixes of ops-52 to ops-55.
- **Symptom:** A relocation's source bucket was destroyed between M3 and M4, and replaced. A creation of the same name there got 201, and the regions served different databases.
- **Cause:** M4 needed the lost frozen manifest, so the catalog entry kept pointing to the source. A location hint in the empty bucket then showed that the name was free.
- **Fix:** No hint is created in the entry's bucket. The collector's visit of a relocated database points the entry to its live manifest if the entry's manifest is missing.
  Until then, a lookup through the entry gets `CORRUPT`. `specs/lost_manifest.pml` checks both rules.
- **Cost:** One GET of the entry before each new hint, and one per relocated database that a node sees. Both run in the background.
- **Test:** The script `ops-80`.
