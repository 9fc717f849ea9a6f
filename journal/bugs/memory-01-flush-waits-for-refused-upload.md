# A flush can wait for the buffers of another database's refused upload (memory-01)

- **Found by:** `MemoryPools.FailingUploadsDelayNoFlushOfAnotherDatabase`, which failed once after an unrelated change had shifted its random sequence.
- **Symptom:** A sleep takes 1.03 to 1.15 s against the test's bound of 1 s, in 2 of 124 seeds. It needs `SlowDown` responses for other databases' layers.
- **Cause:** Under pressure, first attempts of flushes run one at a time, and each may fail for 1 s before its token asks for its buffers. The delay between attempts, up to 750 ms, ignored that token.
  The refused databases of the test start to sleep together after 30 s, so their first attempts lasted into its first round at 40 s.
- **Fix:** The token ends that delay. Of seeds 2 to 64, 11 failed before, and one fails now, with 1.04 s. That one was not traced.
- **Cost:** None.
- **Open:** A flush that queues behind the *first* attempts of refused databases still waits about 1 s for each, once. Nothing tells them from healthy ones before they have failed. The wait for a permit still ignores the token.
- **Tests:** `RetryTest.StopTokenEndsTheDelayBetweenRefusedAttempts`, the unchanged test above, and `MemoryPools.FirstAttemptsOfRefusedUploadsDelayNoFlushOfAnotherDatabase`, which is expected to fail.
