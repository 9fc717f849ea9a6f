# A pin's copy kept the rows of a purged source (ops-90)

- **Found by:** the independent check of the second fixes of ops-53 and ops-70.
- **Symptom:** Release 0.2.0 released the pin of a fork that had replaced its inherited layers. After the upgrade, the source's purge got 200, and its rows stayed for as long as the fork lived.
- **Cause:** Release 0.2.0 does not delete the copy that the fix of ops-53 added, and the collector repeated the release only if the pin itself was stored.
- **Fix:** The collector also repeats it if only the copy is stored. The conditions for releasing a pin are unchanged.
- **Cost:** One more request whenever the collector lists the layers of a fork that has released its pin.
- **Remainder:** A copy that 0.2.0 left, also by purging the fork, keeps the source's layers until a collector deletes it. A purge of the source before that can succeed without erasing them.
  Release 0.2.0 cannot be changed, and storing no copy below format level 3 would expose those forks to the data loss of ops-53.
- **Tests:** `upgrade/purge-ignores-released-pin-copy.slow.js` and `upgrade/collector-finishes-old-purge.js`.
