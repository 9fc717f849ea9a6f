# `PRAGMA foreign_keys = ON` disabled the DROP TABLE guard

## Found by

The independent check of applications' use.

## Symptom

Knex restored the PRAGMA after one migration. The next one rebuilt a table on the same stream and silently deleted its child rows.

## Cause

The guard took an explicit `ON` as consent to run `ON DELETE` actions, but libraries send it on their own.

## Fix

The guard applies whenever foreign keys are on. Withdrawing the consent only for an `ON` after an `OFF` was rejected: it would miss every
library that sets `ON` when it connects.

## Tests

The regression script `user-01`, and `DropTableGuardTest.FollowsOnlyAnEffectivePragmaOfTheSession`.

## Cost

A program that wants the actions must run `DELETE FROM t` before `DROP TABLE t`.
