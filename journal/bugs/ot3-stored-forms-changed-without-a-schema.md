# ot3. What is stored changed, and the schema's number did not

- **Status:** fixed
- **Found by:** an outside test of the operator's tools
- **Test:** `SavedStoresTest`, `StoredStateTest.theStoredFormsChangeOnlyWithTheSchemasNumber`
- **Cost:** the first start after the upgrade computes every summary and place again, and an earlier release cannot open the store afterwards

**How it showed.** A standby of `7a7a5428` took over a database whose notes on sign-ins a later release had rewritten. Every token got 401, and private talk became unreadable.

**Cause.** The schema's number rose only for a change of the tables. Notes changed their names, and the rules their version, under schema 11.

**Fix.** The schema is 12, by a step that changes no table. `StoredStateTest` keeps the list of notes and versions that belongs to each schema, and fails if that list changes while the number stays. A snapshot for reading still takes schema 11, so an upgraded standby can export and erase files while the earlier release holds the lease.

**Not mended.** `7a7a5428` and `7b257e14` still open each other's stores, since neither can be changed.
