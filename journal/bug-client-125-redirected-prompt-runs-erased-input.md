# With stderr redirected, the prompt executed erased input (client-125)

- **Found by:** the independent check of the stream fixes. It is a regression of the fix of client-114.
- **Symptom:** With `2>&1 | tee log`, a `DELETE` that Ctrl-U had erased was committed.
- **Cause:** If stderr is no terminal or `TERM` is `emacs`, libedit leaves editing to canonical mode, which the prompt had disabled.
- **Fix:** The prompt changes the mode only if libedit edits. It also restores the mode at SIGHUP and SIGPIPE.
- **Cost:** [client-114](bug-client-114-prompt-truncates-line.md) is open in those two cases.
- **Tests:** `quick/client-125-*`.
