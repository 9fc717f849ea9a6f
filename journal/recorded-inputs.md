# Matching the inputs of a repeated transaction

## The problem

A concurrent transaction runs twice, and the second execution is the one that commits. Release 0.4.0 matched its times, random values and rowids by their index in one list per request.
Its design said that a wrong input can only cause a conflict. That was wrong twice: a time that no result shows is committed unchecked, and so is a rowid. An independent check (a model) found ten bugs here.
Both checkers had missed them, because their workloads returned every time and never deleted an `AUTOINCREMENT` row before the next commit.

## Inputs

Each input now has the position of its statement: the step's index and the offset in its text.

| Input | Choice | Rejected |
|---|---|---|
| Time | The statement's own answers in order. Any other call gets the preceding recorded time, or the request's start. | The current time for such a call, which follows the transaction's later times. One time per statement, which would stop the clock during a long cursor. |
| Rowid | A list per statement and table. A row without an entry gets a new allocation. | A position per table for the whole request: an added trigger row would take the next statement's rowid. |
| Random values | ChaCha20 with the request's seed as key, the position as nonce, and a stream per trigger name. | Seeding SQLite's generator per statement. That takes six host calls, runahead could no longer predict later statements' keys, and the journal's draw would still shift a statement's own values. |

Two triggers of one statement can still shift each other: their rowids if they insert into one table, and their random values if their names have the same hash (1 in 63). That causes a conflict only if the transaction reads those rows.

## Reservations

`RowidAllocator` knew which rowids were allocated, but not by whom. `RowidReservations` now maps each reserved range to its holder, and `AdoptRowid` is the only place that admits a recorded rowid.

- **A rowid that another transaction holds is refused.** Taking it and revoking the reservation would spare a conflict if the holder is an unused block, but would break the promise to a holder that did nothing wrong.
- **Explicit rowids** of `AUTOINCREMENT` tables are reported by `OP_Insert`, and published before their commit is appended. Afterwards would be too late, because an optimistic execution can start on that commit without the lock.
  They are not runs: skipping them would reveal an unconfirmed value. A table keeps 256 ranges with their LSNs, and merges older ones, which can only add conflicts.
- **A history of all committed rowids** would make safety independent of reservations. It was not built: a replica's blocks leave a gap per second and table, and each rollback another, so a slow transaction would outlive any bounded history.
- **Blocks are renewed** every 5 s while a transaction uses them, and the primary holds them after a transfer. Transferring a transaction before its block expires needs no message, but fails for one long statement or pause.

## Root pages

Reservations are keyed by root page. The first design assumed that a `VACUUM` could then only cause a conflict, unless it exchanged the pages of one statement's tables. That was wrong: a replica's block outlives
its transactions, and one shifted page suffices (txn-601, txn-602). A restore in place replaces a table's history in the same way (txn-605).

Such a commit now has the effect of a new primary: reservations for earlier states prove nothing. Keying by name instead would miss a restore and a table that is renamed into place.
Keying by both would miss a restore, and a table that is renamed and renamed back.

The cost is a conflict for a transaction whose `AUTOINCREMENT` id is below the sequence at its `COMMIT`, if it was open during such a commit. That holds even if its own table kept its page.
At first a replica kept using its invalid blocks: with a `VACUUM` every second, 129 of its 269 commits conflicted. It now drops a table's blocks when the schema cookie changes, which costs a round trip per table after any schema change. Then 22 of 293 conflicted.

## Cost

- The two releases derive different random values from one seed, so below format level 5 every concurrent transaction runs on the primary. A distant client then pays a round trip per request, until the upgrade ends. Keeping the old generator for that time would have kept its bugs.
- One host call for each explicit rowid of an `AUTOINCREMENT` table, as for a generated one. One B-tree lookup under the allocator's lock for each allocation. Neither was timed, because the machine was overloaded.
- Fields of level 5 in the transferred log and in the request for a block.

## What the checkers find now

Both workloads have a trigger that depends on an unread value, times that no result shows, a trigger that deletes each `AUTOINCREMENT` row, explicit rowids and cold pages. The simulation also puts the database to sleep.
On the code before this change, `results-match-serial-sqlite` reports 7 and 12 reused ids in its first two seeds.

- The simulation found a case that the first fix missed (seed 283): a replica's block gave a transaction the rowid that it had itself inserted explicitly and deleted.
- The first workload reported reused ids in locking transactions. SQLite does that too: `UPDATE OR FAIL` keeps its triggers' rows, but does not store the sequence.
- The first cold table had 800 overflow pages of 512 bytes, which the final `integrity_check` could not read in 60 s without runahead. It now has 40 pages of any size.
- Stopping a cursor's recording at 1 MiB turned its error into a certain conflict, because the unrecorded rows then skipped their own reservations.
