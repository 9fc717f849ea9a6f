# The prompt continued without its temporary tables and PRAGMAs (client-40)

- **Found by:** the independent check of the clients.
- **Symptom:** After a failover and `ROLLBACK`, a `DELETE` for a temporary table emptied the main table of that name.
- **Cause:** The shell continued on a new stream, and `ROLLBACK` discarded the message that said so.
- **Fix:** Once a stream with such state has ended, `SqlSession` refuses every statement. Printing the message is not enough, because pasted lines run after it.
- **Tests:** `tests/regressions/shell/rollback-reports-lost-session.js`, which enters its statements after an error too.
- **Cost and limits:** The user restarts the shell, also if the lost PRAGMA had its default value.
