# Model checking the protocol as built

## Problem

The code had moved away from the protocol that was designed: `e` starts at a watermark, C4 has no
tail, programs execute before the lease check, third parties write manifests, a closed stream is
cached, and a sweep can be accepted one sweep late. Layer floors and name reservation had no model.

## Result

No model found a flaw in the product. All seven pass exhaustively, and each of 58 removals violates an
assertion. `specs/README.md` has the bounds and state counts. All searches together took 166 s of CPU
time on a loaded machine. The longest is `takeover.pml`, with 13.7 M states.

## What keeps the models small

- One model per mechanism. The price is that their composition is not checked.
- No revision numbers in `ownership.pml`. A nonce makes an ETag either current or dead, so it is one
  bit, and a dead request is erased.
- No second taker. A process that seals any empty slot at any time stands for all others. The one
  taker must recover exactly the committed records, so all takers agree.
- No clock. A lease is either older than T3, or it never expires.

## What was tried

| Change | States |
|---|---|
| `ownership.pml` with 3 epochs and 2 writes | Stopped unfinished after over 60 s and 1.4 GB |
| 2 epochs, 1 write and a deletion | 1.4 M |
| `store_follower.pml` with flushes of the second database | 7.9 M |
| Without them | 2.7 M |
| With late acceptance of a sweep, and dropping of trimmed slots | 3.2 M |

## A removal that found a gap in the model

At the smaller bounds, `NO_F2_UNOWNED` had no counterexample: a taker that read the manifest after the
request arrived, and then closed the stream, always had every write. The model's log was never
trimmed. Once a flush removes the covered records, a taker with an old manifest has an old state, and
only its failed CAS reveals that. Requiring a counterexample per rule tests the model as much as the rule.
