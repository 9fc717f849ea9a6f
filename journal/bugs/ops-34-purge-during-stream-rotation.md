# A purge ignored the previous stream of a rotation

**Found by.** The independent check of the purge.

**Symptom.** A purge on the rotating node sealed that stream, which ended its neighbors' transactions (`ops-34`). After a purge through another node, that stream's next summary slot stored the rows again (`ops-35`).

**Cause.** Both steps knew only the newest stream, but two run during a rotation.

**Fix.** Both use every running stream of the node.

**Tests.** The scripts `ops-34` and `ops-35`.

**Cost.** None.
