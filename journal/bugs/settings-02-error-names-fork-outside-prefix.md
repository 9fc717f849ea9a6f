# An error names a related database outside a token's prefix (settings-02)

- **Found by:** the [second independent check](../second-check-of-0.4.0.md), which searched each response to a token with a prefix for other names.
- **Symptom:** A refused change of `allowed_regions` names the fork or source that prevents it.
- **Cause:** The rule is checked below the layer that knows the token.
- **Fix:** The error has the other database's id, which a listing maps to its name for a token that covers it.
- **Tests:** `auth/region-error-hides-other-names`.
