# $2 before $1 updated the wrong row (client-506)

- **Found by:** an independent check (a model).
- **Symptom:** With `@tursodatabase/serverless`, `SET quantity = $2 WHERE id = $1` swapped the values of an object.
- **Cause:** The driver sends them by position. The guard of [client-141](client-141-serverless-compat-swaps-named-arguments.md) took `$2` for a position, but SQLite numbers it by its first occurrence.
- **Fix:** That driver's differing positional arguments get `ARGS_INVALID` if a numeric name is not its parameter's index. An array, an object and an object with reversed keys have the same bytes and different meanings, so no right answer exists.
  In the SQL layer, its `batch()` looks like a call of `libsql`, whose arrays mean SQLite's indexes. So the HTTP endpoint removes such a step's arguments, which fails it in order, and replaces the message.
- **Tests:** `drivers/serverless-refuses-misnumbered-parameters.js`, `ParameterNumberTest`, `DriverGuardsTest.RefusedStepsKeepTheirTransaction`.
- **Cost:** That driver's statements with differing arguments are tokenized once more.
- **What remains:** `execute()` of the `compat` client sends `{ $2: b, $1: a }` as `[b, a]` (`open/client-506`). For `$1, $2` those are the bytes of an ordinary array, so a refusal would break every program with such parameters. `@wakedb/client` sends the names.
