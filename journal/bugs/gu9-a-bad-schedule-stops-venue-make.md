# gu9. Half an emoji in a schedule stopped `venue make`

- **Status:** fixed for the emoji
- **Found by:** an outside test of the guards
- **Test:** `ProgrammeTest.halfAnEmojiIsDropped`
- **Cost:** none

**How it showed.** A lone surrogate in an abstract ended the run with "BAD_TEXT", and named no talk.

**Fix.** `Row.tidy` drops it with the other invisible characters. A date of over 40 characters, or outside the years 2000 to 2999, is a time that cannot be read, which ends the quadratic match of gu10 and the far talk of gu8 at their source.

**What is left.** A downloaded schedule still replaces the last good copy before its talks have been read, and a file of 90 MB can still exhaust the heap (gu10).
