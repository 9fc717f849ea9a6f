# Conditions of destructive actions

## Problem

Four bugs had one shape: a condition was checked when an action was planned, and the action took effect later.
An owner deleted a database that had gained protection ([fleet-519](bugs/fleet-519-refused-purge-erases-protected-database.md)), a job ignored a changed label ([fleet-509](bugs/fleet-509-job-ignores-changed-selector.md)),
and actions continued after a cancellation ([fleet-505](bugs/fleet-505-cancelled-job-keeps-retrying.md)) or after a pause ([fleet-512](bugs/fleet-512-paused-node-repeats-finished-job.md)). The simulation had neither jobs nor these settings.

## Conditions on the database (D5)

Protection, expiry and the selector are all in the manifest, so the CAS that deletes or patches can depend on them.

| Option for an awake database | Verdict |
|---|---|
| The caller puts it to sleep, and writes the tombstone itself | Rejected by reasoning. One writer would be simpler, but queries wake a busy database between the two steps, and a purge would need a flush of a damaged one. |
| The owner checks each manifest that its CAS would replace | Chosen. After a refusal it has ended its lease and may not have flushed, so it must repeat a release until that succeeds. |

That check alone leaves a 409 that is not final: the protection can be lifted again before the owner's CAS (`NO_D5_FINAL_REFUSAL` in the model). So a caller with an unanswered attempt ends the epoch before it refuses.

A purge could not trust the success of its deletion either. A retry that finds a tombstone succeeds, but that may be an operator's restorable deletion after a change of labels. A job's purge therefore finds its target again, and checks the deleted manifest if there is one.

## The end of the job (J4)

The job is another object, often in another bucket, so no single write covers both. None of the rejected options was built.

| Option | Verdict |
|---|---|
| A stop token through the peer call, as the reports suggested | Kept to stop work early, but not for safety. A paused worker's own actions have no connection that could close. |
| A lease of a few seconds from the worker's last checkpoint | Rejected. It depends on clocks that a hidden pause stops, and a cancellation could only answer after the lease. |
| Each manifest records the jobs that it has applied | Rejected. It grows, needs a new format, and does not stop the first attempt of a cancelled job. |
| Read the manifest, *then* the job, then CAS | Chosen. A change after the job's end precedes the read of the job, or fails the CAS. An owner reads the job after its last commit. |

One window remains, and no rule can close it: a CAS that was checked while the job ran can land after its end, on a manifest that has not changed since. The same holds for the purge of a database that is already deleted.
The model's first version also asserted that no patch lands after a later *commit*. It failed, since a commit leaves the manifest as it is. Such a patch undoes nothing, so only deletions have that assertion.

A migration replaces no manifest, and applies once by its name. It checks the selector and a read of the job that is at most 2 s old when it starts, and stops with its token. A label that changes while it runs does not stop it.

## Cost

- An attempt waits for a read of the job, which is two serial GETs of the default bucket. A node's actions share one read at a time, so the rate of GETs does not grow with `concurrency`, and the wait is one to two reads.
  That is 2 to 4 round trips from another region, and twice that for the deletion of an awake database. It was counted, not measured on a fleet. A higher `concurrency` hides it.
- A job's purge makes about ten more GETs for each database, and a migration by label or region one more.
- While the default bucket is unreachable, no action proceeds. Their checkpoints needed it already.
- The job's id and selector are fields of level 5 in two peer messages. A worker runs the action itself if the region's node is below that level. An owner of 0.4.0 gets the request without them.

## The simulation

One seed in eight runs jobs of every kind on three databases, and cancels most. One tenant for each changes all its settings in each request, so an acknowledgement leaves one possible state. A tombstone keeps the settings that it replaced, so the checker needs no hook in the nodes.

| Source | Seeds | Failed |
|---|---|---|
| Before the fixes | 200 | 21: 4 deleted with protection, 13 deleted without a cause, 4 patched by a job that had ended or did not match |
| After them, in three revisions | 5,000 | 0 |

`simulation.detects_unchecked_selector` keeps one of the old rules in CI.
