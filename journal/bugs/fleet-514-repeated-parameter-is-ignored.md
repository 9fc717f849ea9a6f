# A listing with two `label` parameters ignores the first (fleet-514)

- **Found by:** an independent check (a model), on 77d28cda.
- **Symptom:** `?label=env:preview&label=team:shop` also listed a production database, which a cleanup script would delete.
- **Cause:** `ParseQuery` overwrote a repeated name. So did `--label k=1 --label k=2`, and a repeated key in a JSON body, such as a selector with two `labels`.
- **Fix:** all three are refused. A JWT keeps the last of a repeated claim, as its specification allows, so that no issued token stops working.
- **Cost:** a request that relied on the last value now gets 400. The changelog has that as an upgrade step.
- **Tests:** `AdminSettingsTest.RefusesARepeatedParameterOrKey`, `Url.ParsesQuery` and `tests/cli/settings.test.js`.
