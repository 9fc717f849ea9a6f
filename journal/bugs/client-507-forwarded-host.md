# A host with "https" broke stream URLs (client-507)

- **Found by:** an independent check (a model).
- **Symptom:** With `Forwarded: host=httpserver;proto=http`, `base_url` had `https`, and each later request failed.
- **Cause:** `IsForwardedFromTls` searched the whole header for that text.
- **Fix:** It compares each `proto` pair, and each element of `X-Forwarded-Proto`. It costs nothing.
- **Tests:** `PublicUrlTest`, `streams/forwarded-host-is-no-scheme.js`.
