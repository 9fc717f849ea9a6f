# The prompt truncated a line that was pasted during a statement (client-114)

- **Found by:** the independent check of the clients.
- **Symptom:** The shell committed 4,084 of the 6,018 characters of a pasted string, without an error.
- **Cause:** Between prompts, libedit returned the terminal to canonical mode, where Linux discards a line's bytes beyond 4,095.
- **Fix:** Canonical mode stays off until the prompt ends. A handler restores it if SIGINT, SIGTERM or SIGQUIT ends the shell.
  libedit manages the mode only if its output is a terminal and `TERM` is not `emacs` ([client-125](client-125-redirected-prompt-runs-erased-input.md)). So it writes to the terminal also if stderr is redirected, and `emacs` counts as `dumb`.
  The mode changes before the shell's first request, which can wait for a wake.
- **Cost:** Editing keys that are typed during a statement take effect only at the next prompt. Input from before the shell's start is still subject to the limit.
- **Tests:** both `shell/prompt-keeps-long-line-during-statement.js`, `shell/redirected-prompt-keeps-long-line.js` scripts.
