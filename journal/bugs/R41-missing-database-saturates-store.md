# Queries for missing databases loaded the store without bound (R41)

- **Found by:** a run of [the whole peak](../whole-peak-on-disks.md#wrong-guesses) whose forks had not been created.
- **Symptom:** 57,000 GETs a second. In a simulated node, 1,000 queries a second for 50 names caused 4.5 GETs each, with packs and hedges.
- **Cause:** Only queries that overlapped shared a lookup.
- **Fix:** `MissingNameLimiter`. Beyond 100 misses a second, the queries for a name that was missing wait up to 1 s, and share a lookup that starts after they arrived. It fetches no packs. The first miss of a name waits after its lookup, which slows a client that never repeats one. 10,000 queries for 20 names now cause 3,609 GETs, with the initial burst.
- **Rejected:** a cache of absent names would miss a database that another node has created. A 429 would refuse such a database for as long as the flood lasts. A creation counter in the store would serialize all creations.
- **Cost:** during a flood, a 404 and the first query after a creation on another node take up to 1 s longer.
- **Still open:** a client that sends new names without waiting is limited only by the admission of wakes. Before its lookup, such a query cannot be told from a wake. Administration requests are not slowed down.
- **Tests:** `database.MissingDatabase.*`.
