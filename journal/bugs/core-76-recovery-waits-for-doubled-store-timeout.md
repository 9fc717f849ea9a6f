# Recovery from a store outage waited for a doubled timeout (core-76)

- **Found by:** the independent check of the core.
- **Symptom:** The store accepted connections and dropped all requests for 100 s. A database that went to sleep meanwhile accepted a write only 57 s after the store had recovered.
- **Cause:** Each unanswered attempt doubles the timeout of the next one, and nothing sent a flush's or a takeover's request again before that timeout.
- **Fix:** A retry that stays unanswered gets a probe every 10 s: a concurrent attempt with a fixed timeout of 5 s.
  Probes follow only an undecided attempt, which can already take effect late, so unconditional writes get them too.
- **Rejected:** A maximum timeout. A request whose progress is invisible, such as a body in the socket buffers of a slow link, would never finish.
- **Cost:** On a slow link, a retry shares the bandwidth with a probe for up to half of its time.
- **Limits:** A request still waits for the doubled timeout if it needs over 5 s, if the node has no permit for a hedge, or if it is a conditional PUT that another writer has won.
- **Tests:** `store/recovery-follows-end-of-outage.slow.js`, `RetryTest.RequestSucceedsSoonAfter*` and `RetryTest.ProbesDoNotEnd*`.
