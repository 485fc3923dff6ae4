# ui1. A server with a new store does not restore a deletion that raced an older ban

- **Status:** open
- **Found by:** an outside test of the fixes
- **Test:** `KeepTest.aNewStoreRestoresADeletionFromBeforeABan`, expected to fail
- **Cost:** none

**How it showed.** Sam deleted a message on his offline phone, and was then banned. The only server got a new store from a backup. When his phone returned, the text stayed, and a moderator was offered the deletion.

**Cause.** A ban of `06b0d33a` is final, and looks like any other. So a store takes every ban that is older than itself for such a one.

**To try.** Let a ban say under which rules it was made. That would end [ui2](ui2-late-server-revives-a-deletion.md) too. Nothing has been tried.
