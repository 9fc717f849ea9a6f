# Migrate jobs took their node to 3.6 times memory_limit (fleet-511)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** Four jobs with 235 KB of SQL and a concurrency of 1,000 took a node of 512 MiB to 1,860 MiB, and it refused another tenant.
- **Cause:** Each database in progress had two unreserved copies of the SQL on the job's node, and more on the node that ran it. Nothing bounded the sum of the jobs' concurrencies.
- **Fix:** An action's message has no SQL. Each node takes it once from the job, which it already read for J4. `JobLimits` has a pool for actions on the job's node, and one for migrations on the node that runs them.
  A migration waits before it checks its conditions, and holds only a fiber meanwhile. In the script, the jobs' node now peaks at 43 MiB and refuses nothing.
- **Not chosen:** Reserving the copies in the messages. A receiver would hold those of every sender while they wait, or refuse them, and a refusal uses up the 2 minutes of a database's retries.
  One pool for both ends would deadlock two nodes that send to each other.
- **Cost:** A node runs one small migration per 16 MiB of its limit, so below 512 MiB fewer than the default of 32. The message changes only between nodes of 0.5.0. A worker of 0.4.0 still sends the SQL, and those messages wait unreserved.
- **Tests:** `FleetJob.MemoryLimitBoundsTheMigrationsThatRunOnEachNode` and `memory/migration-jobs-fit-limit.manual.js`.
