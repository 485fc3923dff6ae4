# ub3. Five frozen tabs stopped the sixth from sending

- **Status:** fixed
- **Found by:** an outside test of the fixes
- **Test:** `session.test.ts`
- **Cost:** none

**How it showed.** The browser froze each tab in the background, and a message in the sixth had not gone after a minute.

**Cause.** A frozen tab kept its stream, and so one of the browser's six connections. It could not hear that another had taken its lease.

**Fix.** A tab ends its stream as it is frozen, and opens one again as it resumes.
