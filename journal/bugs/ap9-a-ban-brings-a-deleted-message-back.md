# ap9. A deleted message came back on its author's screen

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `absent.test.ts`
- **Cost:** none

**How it showed.** A moderator deleted her message, and then banned her.

**Cause.** On a ban the page forgot all events of others, and so the deletion.

**Fix.** It keeps deletions.
