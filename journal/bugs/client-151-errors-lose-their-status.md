# Errors on plain streams lost their status (client-151)

- **Found by:** the independent check of the second fix of client-113.
- **Symptom:** An autocommit write of `@tursodatabase/serverless` with an unknown outcome got 200, where the API specifies 504.
- **Cause:** That fix counted every stream's commit token as session state.
- **Fix:** It was undone. [Stream URLs](../stream-urls.md) then fixed client-113.
- **Test:** None of its own.
