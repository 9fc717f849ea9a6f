# Leads on deletion, restore and relocation

| Lead | Outcome |
|---|---|
| `DELETE` and `verify` ignore a JSON body | Fixed: a body with a field gets 400. |
| A status silently has an older token if the owner is unreachable | Fixed: `token` is null unless it is current, also for awake databases in a listing. A 503 was rejected, because an operator needs the status most when the owner has failed. |
| A move back skips the grace period | Fixed: the objects that a database left stay until the record of its return is a grace period old. It could cut off an export, and never lose data: forks are protected by pins. |
| A failed import's record cancels a later import after 24 h | No loss or wrong answer. Both records name the same tombstone revision, so the one rewrite (G5) cancels an import that runs at that moment. It gets a 503, creates nothing, and succeeds when repeated. Giving each creator its own revision would let concurrent creators cancel each other. |
| The lost-region command skips names that start with `-` | Fixed: it has `--`. |
