# The shell ignored errors inside a 200 response (client-28, client-29)

- **Found by:** the independent check of the clients.
- **Symptom:** After a lost transaction and its `ROLLBACK`, every later transaction at the prompt failed. A script that was refused after `BEGIN` exited with 1, not 75.
- **Cause:** The shell's pipelines end with `get_autocommit`, so the fix of client-01 moved their errors into the results. The shell took those for SQL errors,
  kept a baton whose stream required `ROLLBACK`, and answered `ROLLBACK` itself.
- **Fix:** `SqlSession::SendPipeline` treats an error of the last request like an HTTP error with that code. That covers keep-alives too.
- **Tests:** `tests/regressions/shell/recovers-from-lost-transaction.js` and `client-29-*.js`.
- **Cost and limits:** None.
