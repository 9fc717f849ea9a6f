# Closed-loop clients took every turn of the first attempts

Found by CI, in the script of `known-14`.

## Symptom

In a lasting overload of wakes, a client that never retries got 0 of 300 wakes, although a fifth of all first attempts succeeded.

## Cause

The fix of `known-14` gave each turn to the next first attempt that arrived. A turn becomes free at an admission. Admissions are 2 ms apart, and a client
that sends its next request right after a response arrives at a fixed phase of that interval. If that phase is just after the admission, no other client finds a free turn.

A busy machine randomizes the phase, so the script had always passed during development. With a real-time priority (`chrt -r 1`) it failed there too.

## Fix

A first attempt takes a turn with a probability that is proportional to the unused credit. The credit settles where the turns are used as fast as they arise,
and changes little between two arrivals. The script is unchanged.

## Tests

| `known-14` under `chrt -r 1`, 12 runs each | Single attempts that succeeded, of 300 | Failed runs | Wakes/s |
|---|---|---|---|
| Before | 1 to 99 | 4 | 494 to 500 |
| After | 47 to 67 | 0 | 495 to 497 |

`FirstAttemptQuotaTest.ShareIsIndependentOfArrivalOrder` has the same order of arrivals without timing, and always fails without the fix.

## Cost

Up to 16 first attempts instead of 8 can precede the retries in one burst.
