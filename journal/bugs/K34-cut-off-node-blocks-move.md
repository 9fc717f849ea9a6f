# A node that is cut off blocks a move out of its region (open)

- **Found by:** the review of the project's records.
- **Symptom:** A database cannot leave a region whose node no peer reaches, while that node still writes heartbeats.
- **Cause:** Only a seal can end its epoch, and that deposes all its databases. Another region cannot tell this from a partition between regions,
  in which the node still serves its own clients.
- **Fix:** None. The operator must stop that node.
- **Tests:** `tests/regressions/open/K34-cut-off-node-blocks-move.js`, which is expected to fail.
