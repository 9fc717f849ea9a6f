# Each survivor reads a failed node's whole log (peak-702, open)

- **Found by:** [the third run of the whole peak](../whole-peak-on-disks.md#the-third-run).
- **Symptom:** After a kill, the node's databases waited 8 s instead of 2, and the fleet's wake p99 was 6.2 s in that window.
- **Cause:** The survivors took 7.7 to 8.8 s to seal and read the stream. In those 10 s their store sent 258 MB/s instead of 32, and its tunnel was 90% busy. That is 2.3 GB for ten survivors, or about a minute of a node's log for each.
  So the bytes of a takeover grow with the size of the region. That all of them were log segments is inferred.
- **Fix:** Not tried. One survivor could read the stream and pass each database's records on, or the summary slots could say which segments a database needs.
- **Test:** `tests/regressions/open/peak-702-each-survivor-reads-whole-log.manual.js`.
  In the script, five survivors read 10.2 times the dead node's log, and one read 1.4 times.
