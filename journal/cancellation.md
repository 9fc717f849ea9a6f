# Cancelling requests

## Problem

An endless write held the write lock until its 30 minute timeout, even after its client had gone, its database was deleted or its primary
was deposed. The opposite fault also existed: a 40 s read ran to its end and then got 503 `FENCED`, because its database had gone to sleep.

## One stop token per request

`QueryRequest` has a `std::stop_token`. The waits for the write queue, the write lock and an isolated read's permit end when it is stopped.
It is checked after admission, before forwarding, and after each time slice. A wake and the wait for a commit's confirmation are
not cancelled: the first is shared, and the second decides what the answer is.

| Choice | Reason |
|---|---|
| A cancelled peer call still waits for its response | The response may hold a new transaction. If it were dropped, that transaction would keep the write lock for 5 s. |
| No new error code | 0.1.0 cannot decode one. `UNAVAILABLE` is true unless a commit came first, which gives `OUTCOME_UNKNOWN` as before. |
| `EPOLLRDHUP` instead of a read | A WebSocket under backpressure does not read, and an HTTP handler may be reading itself. The event was already registered. |
| An HTTP request is cancelled only after 1 s | A half-close, as by `nc -N`, looks the same as a disconnection. A fast request also registers no callback. |

`CpuIsolation` did not pass `FinishTimeSlice()` on to the host that it wraps. So the limit of 8 slices on a write prefetch had never applied with default settings. Now it does.

## Long reads

Counting running reads would make every worker write one cache line of a hot database. Instead each time slice updates the time of last use.

That alone treats the symptom: a hand-off, drain or sleep request fenced a long read in the same way. The cause was that the lease was checked
when the read ended. F1 needs only a lease that held at some time after the read arrived, so a read now checks at its start, or at each
slice while the claim is pending. It then finishes on its snapshot whatever happens to the primary, unless the database is deleted.
