# A stalled FUSE file system stalls its node (cache-01)

- **Found by:** the [second independent check](../second-check-of-0.4.0.md), which stopped the `bindfs` process behind a `cache_dir` for 12 s.
- **Symptom:** In 3 of 7 stalls, requests waited for 9 to 12 s, and peers took the node for paused. No answer was wrong.
- **Cause:** A worker's kernel stack was in `io_uring_enter`, inside `fuse_direct_io`: this file system ran the read in the submitting thread.
- **Not fixed:** With ext4 on a loop device above the same stopped process, no request of 5 stalls took over 727 ms. `IOSQE_ASYNC` would add a thread switch to every read on the usual file systems.
- **Tests:** None, because it needs a mount.
