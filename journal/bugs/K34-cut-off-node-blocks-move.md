# A node that is cut off blocks a move out of its region

- **Found by:** the review of the project's records.
- **Symptom:** A database cannot leave a region whose node no peer reaches, while that node still writes heartbeats.
- **Cause:** Only a seal can end its epoch, and that deposes all its databases. Another region cannot tell this from a partition between regions,
  in which the node still serves its own clients.
- **Fix:** An owner outside the database's primary region is deposed once it has answered no probe for `failure_timeout`. The operator's move is the evidence
  that another region could not get by itself. The node's other databases are taken over within its own region, once for each of its streams.
- **Tests:** `tests/regressions/relocation/move-deposes-unreachable-owner.slow.js`.
