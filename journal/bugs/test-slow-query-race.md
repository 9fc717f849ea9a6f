# The test of the slow query log raced with a location hint

- **Found by:** a run of `npm test` on a loaded machine.
- **Symptom:** `tests/cli/usage.test.js` saw 1 cross-region round instead of 3.
- **Cause:** The test was wrong. An import stores a location hint in the other bucket about 200 ms later, and the test expected the rounds
  of a lookup without one. With a delay of 600 ms before the query, it always failed.
- **Fix:** The test waits for the hint and deletes it. Hedging is off, so that no second PUT stores it again. The assertions are unchanged.
