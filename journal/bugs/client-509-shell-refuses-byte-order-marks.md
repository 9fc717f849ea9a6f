# The shell refused scripts with byte order marks (client-509)

- **Found by:** an independent check (a model).
- **Symptom:** A marked file that started with a dot command failed, and so did a concatenation whose second file started with a trigger or had only a comment.
- **Cause:** `StatementSplitter` removed a mark only at the very start of a statement's text. Anywhere else it counted as the first token.
- **Fix:** It removes each mark before a statement's first token, and also recognizes the dot commands. Imports and jobs use it too.
- **Cost and limits:** None.
- **Tests:** `shell/skips-byte-order-marks.js` and `StatementSplitterTest.SkipsAByteOrderMark`.
