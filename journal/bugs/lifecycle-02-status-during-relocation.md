# A busy database was shown as sleeping during its relocation

**Found by.** The end-to-end test of a move under load, on a loaded machine. Four copies of it on two cores failed 2 of 24 runs.

**Symptom.** After a move and 50 more acknowledged writes, the status had `owner: null`.

**Cause.** The relocation that follows a move releases the primary and suspends its wake, and the status showed the manifest of that moment.
On an idle machine the test read the status before the relocation had started. The three commits that were suspected are not involved.

**Fix.** If the manifest has no owner, the status asks the node that placement selects. That node waits for a suspension, a running wake and
its claim, and the manifest is then read again. This also covers a status that follows a first read, which is answered before the claim is stored.

**Tests.** `tests/regressions/relocation/status-names-owner.slow.js`. The unchanged end-to-end test passed 100 of 100 runs on two cores.

**Cost and limits.** The status of a sleeping database needs one request to its primary region, and waits for it at most 3 s. A listing shows only manifests.
