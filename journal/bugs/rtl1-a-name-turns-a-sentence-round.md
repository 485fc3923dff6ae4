# rtl1. An English sentence that began with an Arabic name ran from right to left

- **Status:** fixed
- **Found by:** an outside test of the app
- **Test:** `text.test.ts`
- **Cost:** none

**How it showed.** The name was typed without an @, and the line was laid out as Arabic.

**Cause.** A line takes its direction from its first letter, and only mentions were set apart.

**Fix.** Up to three Arabic or Hebrew words at a line's start are set apart too, if three or more words follow and none is in those scripts.

**Limit.** It is a guess. A shorter sentence still runs from right to left, and one Arabic word before a long command now runs from left to right.
