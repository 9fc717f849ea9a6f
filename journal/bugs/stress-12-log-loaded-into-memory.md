# Takeovers and replicas loaded a node's whole log into memory

**Found by** the independent stress check, as stress-12 and stress-14. A survivor reached 2 to 4 GiB with a limit of 1 GiB, and a replica's node 1 GiB with a limit of 512 MiB.

**Cause.** `SlotIndex` kept every chunk of every retained slot, and up to 512 whole slots were in flight. Sealing also had 60 s and a takeover's transfers 30 s, after which they started over.

**Fix.** Readers fetch a prefix of each slot, and keep chunks only within a `ChunkBudget`. A database's other chunks are fetched by range when it needs them. A chunk that is gone by then is `CORRUPT` only if the manifest is unchanged, or for a follower if the trim mark has not passed it. A follower returns about 16 MiB at a time, and proves freshness only with the whole run. Tails of 1 MiB or more are recovered a few at a time. The two scripts now peak at 80 and 36 MiB.

Sealing and a takeover's transfers have 24 h, and `max_open_databases` no longer refuses a takeover.

Bounding the retained log in bytes was rejected: a stalled flush or a writer of 0.2.0 exceeds any such bound. The slots' directories are still bounded only by `max_retained_slots`.

**Tests.** `stress-12` and `stress-14` in `tests/regressions/slow`, `ChunkBudgetTest`, `Takeover.FinishesWhenItsTransfersTakeMinutes` and `Takeover.ExceedsMaxOpenDatabases`.

**Cost.** A second GET for a slot of 64 KiB to 1 MiB, and one per needed chunk of larger slots or beyond the budget. One large tail at a time per GiB of `memory_limit`.
