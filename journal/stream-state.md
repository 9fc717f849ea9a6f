# One state machine for a stream

## Problem

Whether a client is in a transaction was decided by three flags of the session, an optional checkpoint and a flag in the baton, their copies in the HTTP request, a three-valued
`BatonState` in the responder, and `RecoverSession()`. Each conversion between them was written by hand, and [stream URLs](stream-urls.md) needed two more states.

## Design

`StreamState` is two enums, with pure functions: `SelectAction(program)` and `ApplyEvent(event)`. The session holds one, and the baton and the URL serialize it.
`failure_policy.cc` decides from it, also purely, how a failed HTTP request is answered.

| Choice | Why |
|---|---|
| "Lost" is a second dimension, not a fourth phase | The first draft had one enum. But a stream that has lost its temporary objects must still know whether its client is in a transaction: that decides whether a new stream may replace it. |
| `TransactionTracker` stays in the SQL connection | It acts between the statements of one program, after SQLite [rolls back by itself](aborted-transactions.md). To the stream, that transaction is open. |
| An error's effect is a function of its code (`base/error_effect.h`) | A second field would have to agree with the code in peer messages, in the API and in every `HasError()`. Layers now call `SetEffect()` or `RuleOutCommit()` instead of assigning codes. |
| No effect "committed" | The API has only `OUTCOME_UNKNOWN` for a commit whose response is lost, and no caller would act differently. |

Most of the 25 assignments to an error's code turned out not to concern its effect. They turn "not found" or "timeout" of an inner lookup into "unavailable", and stay.

## Evidence

`stream_state_test.cc` holds the rules of 0.3.0 as oracles. It walks the 9 reachable states of the old flags beside the machine, and compares the failure policy for 2.6 million combinations of state, request and error.

Those oracles are our own reading of the old code, so we also compared the two binaries once. Each got every sequence of four out of twelve requests: `BEGIN`, `COMMIT`, two forms of `ROLLBACK`,
a read, a temporary table, a PRAGMA, a refusal, two failures, `describe` and `store_sql`. That was 20,736 sequences in each of four HTTP modes (plain, dropping the baton, `libsql`, alternating nodes) and 14,641 over WebSocket.
The answers differed only as intended: a `ROLLBACK` without a baton succeeds, and a second `BEGIN` ends a write transaction of `libsql`.
