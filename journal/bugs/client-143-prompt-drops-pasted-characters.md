# The prompt dropped U+0080 to U+009F (client-143)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** A pasted `DELETE` lost those characters from its pattern, and deleted other rows.
- **Cause:** libedit's key map treats them as meta keys.
- **Fix:** They are bound to `ed-insert`.
- **Cost:** None.
- **Test:** `shell/prompt-keeps-pasted-control-characters.js`.
