# Retried wakes starved first attempts

Found by the review of the project's own records.

## Symptom

In a lasting overload, a client that never retries got 0 of 300 wakes.

## Cause

Wakes started strictly in the order of their first attempt, and a new one waits at most 460 ms.

## Fix

After every four admitted retries, one first attempt goes to the head of the queue. A fixed rate was rejected: it could starve the retries on a slow node.

## Tests

`known-14`: 40 of 300, at the same 490 wakes/s. The selection of that first attempt was [unfair](core-140-first-attempt-turns-follow-arrival-phase.md).

## Cost

Retries get up to a fifth fewer turns.
