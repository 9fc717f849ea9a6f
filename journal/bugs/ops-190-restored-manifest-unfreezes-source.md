# The restoration of a lost manifest let M4 unfreeze the source (ops-190)

- **Found by:** `LostManifest.HintInTheTargetDoesNotUnfreezeTheSource`, when two more requests at a node's start shifted its schedule.
- **Symptom:** A relocation had committed, and a hint had replaced its lost manifest. An operator restored the manifest. The source became live again, and the collector deleted the target's layers with their later commits.
- **Cause:** `FinishRelocation` read the target twice. The first read saw the hint, so the relocation had not committed. The second saw the restored manifest, so nothing was lost. Together they meant "cancelled".
- **Wrong guess:** The collector, which deleted the layers. A trace of the PUTs showed that the source had changed without a PUT of the entry.
- **Fix:** One read gives one of three outcomes: committed, cancelled or lost. It also saves a GET.
- **Test:** `LostManifest.RestorationDuringM4DoesNotUnfreezeTheSource`.
