# A flush can wait for the buffers of another database's refused upload (memory-01)

- **Found by:** `MemoryPools.FailingUploadsDelayNoFlushOfAnotherDatabase`, which failed once after an unrelated change had shifted its random sequence.
- **Symptom:** A sleep takes 1.03 to 1.15 s against the test's bound of 1 s, in 2 of 124 seeds. It needs `SlowDown` responses for other databases' layers.
- **Cause:** In the one seed that was traced, the flush waited 657 ms in its memory pool while the refused uploads were between attempts. Their retry delay and their wait for a permit ignore the token that asks for their buffers, which is the probable reason.
- **Open.** Not tried: ending both waits at that token.
- **Tests:** none that fails reliably. The test's own seed passes.
