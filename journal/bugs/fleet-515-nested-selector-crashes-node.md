# One request with nested JSON crashes the node (fleet-515)

- **Found by:** an independent check (a model), on 77d28cda.
- **Symptom:** `POST /jobs` with `labels` nested 12,000 deep, 24 KB in all, ended the node with SIGSEGV. A tenant's limited token sufficed.
- **Cause:** nlohmann JSON parses and destroys a value iteratively, but copies it recursively. `ReadSelector` copied `labels` on a fiber's stack of 1 MiB, and `GetClaim` copies claims.
- **Fix:** `ParseJson` refuses more than 64 levels. Administration bodies, an import's `settings`, both parts of a JWT and the responses of credential services use it, so no later copy, comparison or dump can go deep.
  Hrana has another parser, which skips unknown values iteratively and already bounded its one recursive type.
- **Rejected:** the library's parser callback, which the report suggested. That parser searches the parent for discarded values at the end of each object, so an array of many objects would take quadratic time (from knowledge of the library, not measured). A SAX pass is linear.
- **Cost:** these inputs are parsed twice. They have at most 256 KiB.
- **Tests:** `AdminSettingsTest.RefusesDeeplyNestedJson` and `JwtTest.RejectsDeeplyNestedClaims`.
