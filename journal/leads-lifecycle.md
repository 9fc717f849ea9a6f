# Leads on deletion, restore and relocation

| Lead | Outcome |
|---|---|
| `DELETE` and `verify` ignore a JSON body | Fixed: a body with a field gets 400. |
| A status silently has an older token if the owner is unreachable | Fixed: `token` is null unless it is current, also for awake databases in a listing. A 503 was rejected, because an operator needs the status most when the owner has failed. |
| A move back skips the grace period | Fixed: the objects that a database left stay until the record of its return is a grace period old. It could cut off an export, and never lose data: forks are protected by pins. |
| A failed import's record cancels a later import after 24 h | Fixed as ops-20. |
| The lost-region command skips names that start with `-` | Fixed: it has `--`. |
| Undeleting without an id needs every bucket | By design. It must refuse an ambiguous name, and any bucket can hold an earlier database of that name. The 503 is retryable, and an id needs only one bucket. |
| A move back's grace period, and a failed fork's pin, had no test | `Relocation.ReturnKeepsTheObjectsThatWereLeftForTheGracePeriod`, `Collection.FailedForkRemovesItsPinAtOnce`. |
| With `max_format_level = 2`, requests lack the observed epoch, so backup-01 and backup-14 may return | Not reproduced: both scripts passed 3 of 3 runs at that level. A node also [starts no call of an ended connection](bugs/lifecycle-03-paused-node-executes-abandoned-requests.md), at any level. |
