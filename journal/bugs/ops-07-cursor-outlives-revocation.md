# A cursor outlived a revocation or deletion

**Found by.** The independent check of the operator's tools.

**Symptom.** 8 s after a revocation and a deletion, a cursor ran its second statement and returned 50,001 rows.

**Cause.** A running read keeps its snapshot after its copy has closed, and nothing told the node with the client's connection. A check of the manifest every 30 s bounded that, but not for tokens for all databases.

**Fix.** The request that drops every node's caches now carries the stored revocation time and the deleted database's id. The session checks both before each chunk (R6). The ids are a set: with one id per name, a second deletion would let a paused cursor of the first database continue. A repeated deletion sends the notice again before its 404. Every streaming read checks the manifest every 30 s.

**Tests.** The script `ops-07`, the streaming tests in `tests/database/revocation_test.cc`, and `specs/revocation_notice.pml`.

**Cost and limits.** One GET per cursor and 30 s. A deletion of a name that is already deleted reaches every node. A cursor with a token for all databases continues while its node reaches neither the deleting node nor the store, and may fetch the one chunk that was already buffered.
