# The S3 client against Amazon's documentation

wakedb has never run on Amazon S3. This review compared the client with the sources below. The tests use mocks and MinIO.

- botocore at d5523f5a7: the S3 model with its reference text (`data/s3/2006-03-01/service-2.json`), the endpoint rules, `data/_retry.json`,
  `retries/standard.py`, `handlers.py`, `utils.py`, `auth.py` and `credentials.py`.
- The signer of botocore 1.43.11, run on three requests. The generic SigV4 test suite was not run, because our signer signs only for S3.
- An excerpt of "Request routing" (docs.aws.amazon.com/AmazonS3/latest/API/UsingRouting.html). The key length is from third-party quotations of the user guide.

## Faults, now fixed

| Source says | The client did | It now does |
|---|---|---|
| Session tokens expire: 400 `ExpiredToken`, `TokenRefreshRequired` | Read credentials once, and failed until a restart | Reads `AWS_SHARED_CREDENTIALS_FILE` every 5 s, and retries these codes |
| Any response without an object body can be a 200 with an error (`_handle_200_error`) | Checked only COPY; such a DELETE succeeded | Checks PUT, DELETE and LIST too |
| A 307 is a temporary routing error | Failed without a retry | Closes the connection and retries the configured endpoint |
| A 200 listing can be invalid; `IsTruncated` is false in a complete one | Took a missing `IsTruncated` as false | Retries |
| Directory buckets list in no order and have no `StartAfter` | Accepted their names | Refuses them at start |
| Only DNS-compatible bucket names can be host names | Made a host name of `Old_Data` | Uses the path style |
| A key has at most 1,024 bytes | Accepted any prefix | Refuses a prefix over 512 bytes |

## No mismatch

- Signatures equal botocore's with a session token, an encoded key with `//`, `If-Match`, a copy source and a continuation token.
- Conditional PUTs: 412 is a refusal, and 409 `ConditionalRequestConflict` is retried.
- Listings: at most 1,000 keys a page, short pages, continuation tokens and `encoding-type=url`.
- 500, 502, 503, 504 and `RequestTimeout` are retried. `RequestTimeTooSkewed` corrects the signing clock.
- A missing key is a 403 without `s3:ListBucket`, which the documented policy grants.

## Cancelled GETs over TLS

A cancelled GET resets its connection and opens another. Its threshold of 128 KiB was chosen on plain HTTP, which all benchmarks use, but Amazon S3 is reached over TLS.
The table has the client's CPU time in ms, over six runs of 200 requests on loopback. The machine was heavily loaded. TLS was OpenSSL 3.0 with a chain of three RSA-2048 certificates.

| | Cancel and reconnect | Receive 128 KiB | 512 KiB | 1.5 MiB | 4 MiB |
|---|---|---|---|---|---|
| HTTP | 0.11–0.22 | 0.02–0.04 | 0.06–0.08 | 0.22–0.46 | 1.3–1.5 |
| TLS | 3.9–5.0 | 0.08–0.15 | 0.28–0.42 | 0.9–1.6 | 3.1–4.1 |

| Option over TLS | Assessment |
|---|---|
| Keep 128 KiB | Spends 4.5 ms to save 0.1 ms of CPU time and 0.1 ms of a 10 Gbit/s link. |
| Never cancel | Least CPU time, but every losing hedge of a wake pack crosses the link. |
| Resume TLS sessions | Not built: whether Amazon S3 resumes them could not be tested. |
| 1 MiB (chosen) | A handshake takes 0.56 ms of a node with 8 cores, in which that link carries 690 KiB. |

The threshold is calculated. No wake storm has run over TLS.

## Remaining differences

- Amazon says to follow a 307's `Location`. The client does not, so that it never sends a session token to a host that the operator did not configure.
  If the redirect persists, requests fail until DNS has converged. A 301 is an error that names the bucket's region.
- There is no instance role, container or web identity provider. Another process must write the credentials file.
- An upload with an Object Lock retention needs `Content-MD5` or a checksum header, which the client does not send.

## Second review: the connection pool, TLS, DNS and `memory-teardown`

This covers the changes since release 0.1.0 ([store-connections.md](store-connections.md), [takeover-cost.md](takeover-cost.md)). Nothing ran on Amazon S3, under systemd or in a container runtime.
Each fault was reproduced before its fix. The last was reproduced in a mount namespace and has no regression test.

| Fault | Fix |
|---|---|
| A released connection went to a waiting request unchecked. If the server had sent a second response after a large body, a PUT received it: a 412 in the test. Only a faulty server or proxy does that. | It is checked like an idle connection. |
| The 750 ms limit for one of a host's addresses is below TCP's first retransmission at 1 s. With a listener on only one address, a lost SYN became "connection refused", which peers treat as evidence of a crash. | If no other address connects, the first one that timed out gets the rest of the deadline. |
| The minimum of TLS 1.2 replaced a system's `MinProtocol = TLSv1.3`. | The minimum is only raised. |
| With standard output and error closed, the pipe of `memory-teardown` took their descriptors, so logging would block once it was full. | The child waits on a pidfd. With 1 GiB, a socket closed 0.3 and 4.8 ms after a kill, against 255 ms without the child. |
| The bundled OpenSSL found authorities only through Debian's links in `/usr/lib/ssl`. Distroless images and Arch are reported to lack them (GoogleContainerTools/distroless, issue 155; yusufipk/dikte, pull request 41). | It reads `/etc/ssl/certs` directly. |

`PR_SET_PDEATHSIG` was no option for the child: it fires when one thread exits, so another thread could still be left with the teardown.

No fault was found in these:

- **Write outcomes.** The HTTP client never resends a PUT, and every failure after its first byte is `kOutcomeUnknown`. The scheduled store reports a refusal only if every attempt was refused.
  A reset follows only a complete response or such a failure.
- **Truncation.** A short body, and an end of stream without `close_notify`, are errors.
- **Signing.** The timestamp is cached by second, and the key by date and credentials. The key holds its credentials, so their address cannot be reused.
- **Verification.** Chains and host names are checked. `strace` shows no access to the bundled OpenSSL's build prefix.
- **Queues.** Each waiter for a connection holds a permit of the scheduled store, and a host has one lookup at a time.
- **Signals.** The child survives SIGSTOP and SIGCONT, and exits after a SIGTERM, SIGINT or SIGKILL has ended the node. The unit's `SystemCallFilter` allows its calls.

What remains:

- The OOM killer and a kill of the whole cgroup end both processes, so the sockets may close as late as before. Without `close_range` (Linux 5.9) the child exits silently.
- The child ends as an orphan. A PID 1 that reaps no orphans, such as `wakedb dev`, keeps one zombie per node exit.
- A system with neither `ca-certificates.crt` nor hashed names in `/etc/ssl/certs` needs `SSL_CERT_FILE`. Outside Debian's layout, the TLS policy needs `OPENSSL_CONF`.
  An engine that the configuration names is sought under the build prefix unless `OPENSSL_ENGINES` is set.
- Store connections end without `close_notify`, which TLS requires. HTTP's framing makes that harmless.
- A cached DNS answer never expires while lookups fail, even with NXDOMAIN. Only TLS detects that its address has a new owner.
