# The CPU time of a read at the peak

## Disk reads

In `peak --cached`, a read causes 0.38 reads of the disk cache. Their completions each interrupted the worker with an inter-processor interrupt, which was 4.2% of the node's CPU time,
and each submission notified the virtual disk, which was 4.3%. The ring now defers completions until the worker asks for them, and one call submits the reads of a scheduler turn.
