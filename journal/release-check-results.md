# Results of the independent check of 0.2.0

The history checker gained clients for restore, undelete, purge, revocation and sessions. These are its last runs, read from their logs.

| Run | Operations | Violations | Remark |
|---|---|---|---|
| Default | 365,102 | 0 | |
| Cold databases | 329,906 | 0 | |
| MinIO with sandbox traps | 357,630 | 0 | |
| Overload | 266,998 | 0 | |
| Lifecycle | 321,871 | 0 | |
| Lifecycle on `s3` | 309,553 | **1** | Open, see below |
| Rolling upgrade, first | 329,390 | 0 | |
| Rolling upgrade, second | 428,875 | 0 | **Failed**: it ended before every node was upgraded |
| Gigabyte databases | 147,428 | 0 | **Failed**: it did not exercise sleep |
| Simulation | 101,000 seeds | 0 | |

## Faults

- **A deleted database answered a query** (seed 23007804, one of 30,000 earlier seeds). Its deletion raced with a relocation.
  The seed fails on the parent of a9c7ac3 and passes on a9c7ac3, the [design review](design-review-2.md)'s first fix.
- **New tokens were refused after a revocation.** Four histories on separate machines, 1,185,922 operations in all, had 14 violations of the error contract.
  The first in each was an `UNAUTHENTICATED` write. 4995449 allows for clock skew there. The run on separate machines was not repeated afterwards.
- **Open: one DELETE of an existing database answered 404** under faults, with no earlier attempt of unknown outcome. The cause is not established.
  `OwnerControl::DeleteDatabase` passes on an owner's NOT_FOUND, which a repeated request could cause. A wrong answer from the first manifest lookup is not excluded.
