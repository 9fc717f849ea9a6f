# The prompt truncated a line that was pasted during a statement (client-114)

- **Found by:** the independent check of the clients.
- **Symptom:** The shell committed 4,084 of the 6,018 characters of a pasted string, without an error.
- **Cause:** Between prompts, libedit returned the terminal to canonical mode, where Linux discards a line's bytes beyond 4,095.
- **Fix:** Canonical mode stays off until the prompt ends. A handler restores it if SIGINT, SIGTERM or SIGQUIT ends the shell.
  libedit manages the mode only if its output is a terminal and `TERM` is not `emacs` ([client-125](client-125-redirected-prompt-runs-erased-input.md)). So it writes to the terminal also if stderr is redirected, and `emacs` counts as `dumb`.
  The mode changes before the shell's first request, which can wait for a wake.
- **Cost:** Editing keys that are typed during a statement take effect only at the next prompt.
- **Second fix:** A line from before the shell's start was still truncated, and 4,075 of 6,009 characters were committed. The bytes are gone, but that is detectable: Linux truncates only a line that fills the terminal's whole buffer.
  `LineEditor::CheckTypeahead` ends the shell if 4,095 bytes without a newline are pending at its start. It discards the remaining input, which the parent shell would run as commands.
  Refusing any full buffer was rejected, because a long script of short lines is intact. A line of exactly 4,095 bytes is refused too.
- **Tests:** both `shell/prompt-keeps-long-line-during-statement.js`, `shell/redirected-prompt-keeps-long-line.js` scripts, and `shell/prompt-refuses-line-truncated-before-start.js`.
