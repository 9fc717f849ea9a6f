# A node on loopback did not start without `public_url` (ops-300)

- **Found by:** The [check of the fixes](../check-of-known-fixes.md), before the release: a script for revocations, which uses only Hrana 2, could no longer start its node.
- **Cause:** A proxy on the same machine looks like a direct client, so [stream URLs](../stream-urls.md) required the setting there too.
- **Fix:** Such a node starts, logs `public_url_missing`, and refuses Hrana 3 over HTTP with an error that names the setting. It does so at every format level, so that the refusal shows while a rollback is possible.
  A request that a proxy marks as `https` is refused too if `public_url` has `http`. It used to get no URL, so its driver silently lost its stream's state again.
- **Rejected:** Serving those requests without a URL keeps the losses. Refusing only the two drivers would need to tell them from `wakedb shell`, whose requests have the same shape.
- **Tests:** `tests/regressions/streams/loopback-node-starts-without-public-url.js`, `ServeConfigTest` and `PublicUrlTest`.
