# Waiting purge jobs made a node refuse every job (fleet-517)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** After a tenant had started 64 purge jobs, the operator's job got 429 for the grace period of an hour.
- **Cause:** A worker slept in one of the node's 64 slots while it waited for purges. All tokens shared those slots, so 64 stalled jobs of any kind had the same effect.
- **Fix:** A worker that must wait clears the job's `worker_id` and ends. The reconciler then runs that phase itself at the job's due time, without a slot.
  The operator's jobs and those of tokens with a prefix have separate slots and memory pools, and one prefix gets half of its kind's slots.
- **Not chosen:** Starting a worker for each check. Thousands of due jobs would fill the slots at once, and each check would cost two PUTs.
- **Cost:** A purge job ends up to 10 s later, and costs a PUT per check. A job has the new field `token_prefix` at format level 5. Below that, tenants share the operator's pools, and their resumed jobs its slots.
  One prefix can start 32 active jobs on a node instead of 64. Tenants' actions wait for each other in arrival order.
- **Tests:** `FleetJob.WaitingPurgeJobsHoldNoSlotAndStillFinish`, `FleetJob.StalledJobsOfTenantsDelayNoJobOfTheOperator` and `purge/waiting-purge-jobs-block-no-job.js`.
