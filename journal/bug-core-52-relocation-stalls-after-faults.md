# A relocation does not finish in time after faults (core-52, open)

- **Found by:** seed 85079034, one of two failures among 100,000 simulation seeds from 85000000 on `0512f6b`. It was not reproduced on real processes.
- **Symptom:** A minute after the last fault, the data was still in its former region. Each `verify` succeeded.
- **Cause:** Unknown. It is not known either whether the relocation finishes later.
- **Fix:** None was tried.
- **Tests:** `simulation.RelocationAfterFaults`. Any change of the code can make this seed miss the bug.
