# The whole peak from disks: where the time goes

## Questions that need many machines

One machine of 32 cores carries one region, and its one virtual disk makes about 50,000 reads/s, which one region's cold reads already need.

1. Does the whole peak (X3) hold for 10 minutes with a lost disk, a pause and a failed store path, when 12 regions replicate to each other?
2. Where does the time of a typical wake and of the slowest 1% go at that size, and what do the machines do meanwhile?

A VM's network carries about 30,000 requests/s, so 1.5 million reads/s need about 96 nodes and as many generators. The rig is first tried with two regions, the fewest that have remote reads.
