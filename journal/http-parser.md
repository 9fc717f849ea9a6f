# HTTP parsing

## Problem

50,000 point reads/s per core leave 20 µs for a request, including two system calls, JSON and
SQLite. HTTP must also run on our `Socket` interface, so that the simulation covers it.

## Options

| Option | Cost per request | Outcome |
|---|---|---|
| Boost.Beast | 3 to 15 µs, and a minute of compile time per file (design study, not measured again) | Only its table of reason phrases is used. |
| llhttp, with views into the read buffer | 0.84 µs to parse, dispatch and format the response | Chosen. |
| Our own parser | Not built | It could save at most that 0.84 µs, and framing bugs are security bugs. |

The 0.84 µs is CPU time over 1,000,000 POSTs with 5 headers and a 150-byte body on an in-memory
socket. The same echo handler on loopback TCP (one worker, `wrk -t2 -c64`) served 82,000 requests/s
at 12.2 µs of CPU each, with no `operator new` call in 163,566 requests. So this layer is 7% of an
echo request, and the rest is the kernel and the event loop. The machine was a 32-core VM with a
load average near 20.

## Decisions

- One `MessageReader` serves the server and the client. llhttp parses heads and chunked bodies. A
  body with `Content-Length` bypasses it: a small one is a view into the 8 KiB buffer, and a large
  one is read straight into its destination.
- When a head outgrows the buffer, the views would dangle. Instead of storing offsets, the reader
  doubles the buffer and parses again, which is linear in total and costs ordinary requests nothing.
- The client cannot send a PUT twice, so it probes a pooled connection with a non-blocking read
  first. That costs one system call per request. A close can still race with the send, so pooled
  connections also expire after 15 s.
- The client uploads bodies over 32 KiB on a second fiber while the first waits for the response.
  Otherwise a refused 20 GB import would be sent in full before its error is read.

## What went wrong

- Wrong guess: that llhttp 8.1 in strict mode validates every header. It accepts an empty name
  (`: b`), and the first reader answered 200. The reader now rejects it, and a test sends 20,000
  mutated requests.
- Debian ships llhttp as source with strict mode off by default. The build turns it on.
- The probe does not cover MinIO, which closes just after a 412 without `Connection: close`. The
  next PUT then had an unknown outcome in the conformance suite. The client now never reuses a
  connection after a 412.
