# Running a repeated request once

## Problem

A proxy can send a request again on another node. The node of its baton refuses a second use, but that record was in memory ([client-50](bugs/client-50-detached-baton.md)).
Only a record that is atomic with the commit survives every failure between the two copies.

## Options

| Option | Outcome |
|---|---|
| An object in the store for each baton | It adds a serial PUT to each write. |
| A table in the database | Exports and `sqlite_schema` would show it, and each commit would write one more page. |
| A key in the log record, found again in the restore history | The first write of a resumed stream would read minutes of records. |
| A key in the log record, which a flush moves to the snapshot | Chosen (A9). |

The key is part of the record's payload, so the log, inline and inherited tails, replicas and backups carry it unchanged. The snapshot carries it through sleep, bulk commits and relocation.
It is a hash of the whole body, not of the baton: after an error status, `libsql` sends other requests with the same baton. If it sends the same one, that gets a new baton with its refusal.

The check is under the write lock, before the request's first commit. It is repeated after a request that has committed nothing, which would otherwise report a constraint error against its own row.
The answer is `OUTCOME_UNKNOWN`, because the results are not stored.

## The bounds

A baton never expires, so the keys must. After 2 minutes, a repetition looks like the first write of an idle stream. Refusing all those would fail one write of each idle connection in every rolling restart.

Above 1,024 keys in a snapshot, and 16,384 in the primary's memory, the oldest are evicted. A request whose key may be evicted runs, as in 0.4.0.
The first design refused it if its node could not vouch for it. That was the option rejected above, for any database with over 8.5 keyed writes per second ([check-707](bugs/check-707-restart-fails-idle-connections.md), which has the other options).
A paused node vouches for its own copy, although an orphaned copy has run meanwhile. So the keys of orphaned requests are evicted last. The model shows that this rule is needed.
That case still runs twice if orphaned writes fill half of the capacity during the pause, and all writes the whole.

The record in a peer's memory stays, because it also works below format level 5.

## Result

Forty clients sent each write twice, to random nodes and up to 3 s apart, while three nodes were killed five times and paused once. Before, 50 of 1,523 writes ran twice. After, none of 1,536 did. Neither run lost one. That was the first design, and the run was not repeated.

## Cost

| Where | Cost |
|---|---|
| A commit of a request with a baton, except a plain `COMMIT` | 8 bytes. The node's CPU time was 700 and 826 µs, against 896 and 773 before, on a machine with a load of 50. |
| The manifest, and each copy of its snapshot | 18 bytes for each such commit of the 2 minutes before the last flush: at most 18 KB. |
| A primary's memory | 32 bytes for each key, about 1 MB at most, and nothing before its first such request. |
| Format | Level 5. A cluster below it refuses to restore a backup of that level. |

## Requests without a baton

A write of `@libsql/client` is one request with no baton and no id. A proxy's copy has the same bytes as the application's next call with the same arguments, which must run. So no node can fix that case (`open/client-50`).
The later executions of a prepared statement of `libsql` have no baton either, but a [stream URL](stream-urls.md). A nonce in that URL could serve as a key. It was not built: Hrana lets a client use one `base_url` for any number of streams, and their equal writes would be refused.
