# Large peer messages

## The problem

Many databases share each peer connection, and a message was one frame.

- A commit of 6 MB held the replication channel for 3 s on a link of 2 MB/s, so the replica of an unwritten database served 24 of 100 bounded reads (core-74).
- A large request or response held a connection for calls likewise, and a request above 64 MiB could not be forwarded at all (ops-134).

## The design

Both parts apply only towards a node of format level 4. Neither changes a rule of the protocol: a probe reply excludes a subscription until its record's last fragment is sent.

**Replication.** The channel is ordered, and the bytes in its socket buffers delay a probe reply whatever the frames' sizes. So the split must be in the subscription, whose `SendWindow` bounds those bytes.
A record above 512 KiB is sent in fragments of 64 KiB, and the replica reports how many have arrived.

- Each fragment is cut from the record and compressed when it is sent. An encoded copy per subscription would have doubled the memory of a slow link's backlog (core-70).
- Fragments of many databases can be incomplete at once, so the replica reserves the whole record in its log tail at the first one.
- A subscription that skips to a base abandons its record.

**Calls.** `PeerConnection` sends a payload above 1 MiB in parts of 128 KiB, with one part in its queue at a time, so other frames pass it. Only one payload per connection is in parts at a time.
The receiver thus has one buffer, as before, and needs no table of incomplete requests. It reserves that buffer for a request, and refuses the request if it cannot. A request may have 160 MiB.

## Results

| | Before | After |
|---|---|---|
| Reads that the replica served in the script of core-74 | 24 of 100 | 100 of 100, in two runs |
| The request of ops-134 | 413 | 200 |
| Small calls beside a request and a response of 20 MiB, at 4 MiB/s (simulated) | They wait for the transfer, up to 5 s (by reading) | Each within 500 ms |

## Options that were rejected

- *Fragments for every record above 128 KiB.* A window starts at that size and doubles with each round trip, so a commit of 300 KB would reach an idle replica up to two round trips later.
- *Interleaving all large calls.* It is fairer among them, but the receiver would hold all of them incomplete at once.
- *Sending stored SQL unexpanded.* It fixes only ops-134.

## Costs and limits

- The first commit of several MB to a replica takes about one round trip more for each doubling of the window from 128 KiB.
- A commit of up to 512 KiB, or a base, is still one message. Large calls on one connection still wait for each other, and a small call waits for the socket's buffers.
