# Usage accounting and request logs

An operator could not bill a tenant or find a hot one: metrics have no database label, as 400,000 series would be too many.
A 2 s query, a deletion, an export and a bad token left no log line.

## Counting

CPU time to add four counters, with 8 threads in a tight loop on one database (three runs on a busy 32-core machine):

| Option | Per request | Drawback |
|---|---|---|
| Shared atomics | 191 to 262 ns | The line moves between all workers of a hot database. A tight loop is the worst case. |
| Sampling, as `RequestCounter` does | Not measured | A bill would be an estimate, and one missed scan outweighs a million point reads. |
| **A cache line per worker** | 5 ns | 64 bytes per worker and awake copy: about 1 KiB on 8 cores |

The clocks cost more than the counters: two reads for the CPU time and one for the slow-query threshold, at 33 to 36 ns each.
That is about 0.7% of the 16.7 µs that R1 allows a read, plus two cache lines that can be cold. This is calculated, not measured end to end.

GETs and bytes are counted in the layer fetcher. Runahead and prefetches use their own `ReadContext`, so a count per request
would have missed most of a scan's bytes.

## Storing

| Option | PUTs | Drawback |
|---|---|---|
| A usage object per database | One more per sleep: 417/s at peak | Over the budget of C3 |
| Periodic reports per node | Few | One database's total needs an aggregator or a scan. |
| **A field in the manifest** | None for a sleep | A crash loses what the last write lacks. |

The owner writes the absolute total, so a repeated compare-and-swap cannot count twice. Piggybacking alone had two holes. A primary
that only reads never writes its manifest, so a crash could lose days; it now does so after 5 minutes, which is at most 40 PUTs/s for 12,000
awake databases. And a replica can serve a sleeping database indefinitely, with no owner to report to; it adds its own
usage to the unowned manifest every 5 minutes and when it closes. To the protocol that is a change of settings (C5).
Replicas report at most once, because undercharging is the smaller harm.

`db top` samples the nodes' memory twice. Subtracting two listings would take 800,000 GETs and be minutes late.

## Reports of a closed replica

[fleet-503](bugs/fleet-503-replica-usage-is-lost.md): the one attempt at closing failed in just the cases that close replicas.

| Question | Choice | Rejected |
|---|---|---|
| The database has an owner | A control request, which the primary accepts only before its release reads the totals | A swap of the manifest: the owner's next absolute total would overwrite it. Handing the usage to the next replica: there may be none. |
| The database is deleted | An object per report, which the month's listing adds | A swap of the tombstone cancels a concurrent creation (G5). The final usage is rewritten without a condition by every listing. Collecting the usage before the tombstone would make a deletion wait for every region. |
| A swap has an unknown outcome | Read the manifest. The report's nonce means done, the same revision means repeat, and the next revision means start again. Only a later one is ambiguous. | Giving up, as at first: in the simulation, an outage of PUTs that outlasted `request_timeout` then lost the whole report, although no PUT had landed. |

## Repeated reads

[record-502](bugs/record-502-repeated-read-is-billed-twice.md): the sender cannot know whether an unanswered read ran, or will.

| Option | Result |
|---|---|
| Do not count a repetition | Never twice, but 0 of 100 if the first attempts are lost with their connection, where the old code was right |
| Do not count a read whose connection has closed | The requests arrive before the close, and a lost response is not visible at all. |
| The receiving node counts | Exact, but every node would need a meter and reports for each database that it forwards to. |
| A table of random request ids | At 50,000 forwarded reads a second, 8 MB forget 40% of them within 10 s (calculated). |
| **Consecutive numbers for each pair of processes, and a bitmap** | One bit per read. 64 KiB remember 262,144 reads of one sender. |

A number below the window counts, because without a fault only a long read is that late. Nodes share no bitmap, so a repetition on another node does not count, which errs in the tenant's favour.
The transport had to say whether a call was answered: `kUnavailable` covers a refusal by the handler, an unsent request and an unanswered one.

## Logs

The receiving node writes the slow-query line, as only it sees routing and retries. A first query from another region
showed `rounds` of the executing node only. It also waits for a local manifest miss, the catalog entry, the remote manifest and the forward:
three more store rounds, and three across regions.

The first redaction kept text in double quotes as identifiers. `SELECT "text"` showed that our SQLite accepts it as a string, so
it is now kept only beside a dot or where a table name must stand. Prisma qualifies its columns; Drizzle's plain select lists lose their names.

## Prisma's error codes

The guess was that an extended code such as `SQLITE_CONSTRAINT_UNIQUE` would turn P2039 into P2002. It cannot: adapter 7.10.1 reads only
`rawCode`, and `@libsql/client` passes `undefined` for every Hrana error. With Prisma Client 7.10.1, the subclass in `docs/orms.md` gave P2002
inside and outside a transaction, and P2003 for a foreign key.
