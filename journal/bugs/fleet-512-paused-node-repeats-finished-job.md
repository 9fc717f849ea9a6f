# A paused node applies a finished job's patch again (fleet-512, R25)

- **Found by:** an independent check (a model), on 77d28cda. The job's author had noted the case of the worker (R25).
- **Symptom:** A node paused during a job that set `read_only`. The job finished without it, and a second job cleared the setting. When the node resumed, it set `read_only` again on 9 or 10 databases.
- **Cause:** After a conflict the action read the newer manifest and repeated its change. Nothing tied it to its job.
- **Fix:** rule J4: an action reads the manifest, *then* the job, and writes only if that is running. The suggested stop token is passed too, but it cannot help the worker's own actions, and races with the resumed action. See [the design](../action-conditions.md).
- **Cost:** as in the design.
- **Tests:** `ActionConditions.PausedNodeUndoesNoChangeThatFollowsTheEndOfItsJob` pauses the worker or another node at 8 steps of a patch, a deletion and a purge. Also `purge/paused-node-repeats-no-finished-job.slow.js` and `specs/action_conditions.pml`.
