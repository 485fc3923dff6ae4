# ub4. The upgrade blocked and muted again what had been unblocked and unmuted

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `returning.test.ts`
- **Cost:** none

**How it showed.** At `06b0d33a` she blocked someone at one gateway, and unblocked him at another. After the upgrade the first gateway's list won, and his messages were hidden.

**Cause.** TB3's fix brought it in. An old list has one time, which was given only to those who were in it. So a removal had no time, and lost to any entry.

**Fix.** An old list's time is given to the members of both lists.
