# `@wakedb/client` took a proxy's 5xx for a definite failure

## Found by

The independent check of the clients.

## Symptom

A proxy forwarded a write and answered 500 with a JSON body. The client threw a plain `LibsqlError`, although the write had committed. It
also repeated a write after a proxy's 503 with `Retry-After`.

## Cause

The client recognized wakedb's responses by their headers.

## Fix

A 5xx is definite only if its body has a code that wakedb sends with that status.

## Tests

The regression script `client-06`, and the proxy cases of `clients/typescript/test/retry.test.js`.

## Cost

None.
