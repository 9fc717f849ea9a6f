# With stderr redirected, the prompt executed erased input (client-125)

- **Found by:** the independent check of the stream fixes. It is a regression of the fix of client-114.
- **Symptom:** With `2>&1 | tee log`, a `DELETE` that Ctrl-U had erased was committed.
- **Cause:** If stderr is no terminal or `TERM` is `emacs`, libedit leaves editing to canonical mode, which the prompt had disabled.
- **Fix:** libedit now edits in both cases ([client-114](client-114-prompt-truncates-line.md)). The prompt also restores the mode at SIGHUP and SIGPIPE.
- **Failed attempt:** Keeping canonical mode in those cases truncated long lines again.
- **Tests:** `shell/redirected-prompt-erases-input.js`.
