# ui1. A server with a new store does not restore a deletion that raced an older ban

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `KeepTest.aNewStoreRestoresADeletionFromBeforeABan`
- **Cost:** none

**How it showed.** Sam deleted a message on his offline phone, and was then banned. The only server got a new store from a backup. When his phone returned, the text stayed, and a moderator was offered the deletion.

**Cause.** A ban of `06b0d33a` is final, and looks like any other. So a store takes every ban that is older than itself for such a one.

**Fix.** [A ban says under which rules it was made](ui2-late-server-revives-a-deletion.md), so the age of the store no longer matters.
