# Behind a proxy that sends HTTP/1.0, a crash silently truncated a result

Found by the second independent check of the clients.

## Symptom

With nginx's default `proxy_pass`, `all()` of `@tursodatabase/serverless` returned 259 of 5,000 rows without an error.

## Cause

A streamed response to HTTP/1.0 ended by closing the connection, as a crash does. The driver does not require the end of a step.

## Fix

Such a response is buffered, and sent with `Content-Length`. Above 32 MiB, or without memory for it, the response is a 504 that asks for HTTP/1.1.
Refusing every cursor over HTTP/1.0 was rejected: that driver uses cursors for all queries.

## Tests

`client-18-*.js` in `tests/regressions`, and `HttpServer.SendsOnlyCompleteBodiesToHttp10`.

## Cost

Over HTTP/1.0, a cursor is not streamed and has at most 32 MiB.
