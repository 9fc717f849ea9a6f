# Early flushes of small tails increase memory pressure (core-92)

- **Found by:** the independent check of the memory fixes. It is a regression of core-72.
- **Symptom:** Sessions held a node at 410 of 512 MiB, and its tails totaled 2 MiB. It refused 413 of 765 updates instead of 9, and uploaded 43 MiB instead of 3 MiB.
- **Cause:** Early flushes were selected by the size of the tail alone. A tail of 256 KiB changed 3,000 pages, so its flush read and encoded 12 MB.
- **Fix:** They start only while the large tails that are not being flushed exceed 1/8 of the limit. A flush is charged for its changed pages if those are larger than its tail.
- **Results:** From 385 MiB, the node peaks at 410 to 421 MiB instead of 442 MiB, uploads 3 MiB, and refuses nothing.
- **Cost:** Up to 1/8 of the limit stays in tails until they are due. A node with over 72% in other memory can therefore refuse requests, as before core-72.
- **Tests:** `memory/early-flush-reduces-pressure.slow.js`, which checks the uploaded bytes, and `TailMemory.PressureFlushesLargestTailsDownToAnEighthOfTheLimit`.
