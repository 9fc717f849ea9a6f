# The test of client-112 could pass without its trigger (client-134)

- **Found by:** the independent check of the stream fixes.
- **Symptom:** With the node paused for 550 ms before the `hello`, the script passed on a build with the bug.
- **Cause:** The 500 ms token expired before the node read it, and the script accepted a closed socket.
- **Fix:** The script requires that the first `store_sql` succeeds, the second fails and every request gets a response. Otherwise it repeats with a longer token lifetime, and fails after 7 attempts.
- **Cost:** None in the product.
- **Test:** With the same pause, `streams/refused-close-sql-invalidates-statement.js` fails on the build with the bug.
