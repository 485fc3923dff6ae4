# xa3. A report's evidence lacks the edits of a withdrawn message

- **Status:** open
- **Found by:** an outside test of the core
- **Test:** none yet
- **Cost:** none

**What should hold.** A withdrawn message can still be reported, with its versions.

**How it showed.** Ben writes "hello", and edits it into a threat, in a private and in a public room. The evidence has 2 versions. He is banned from the venue. The victim's and the organiser's evidence now have only "hello". After a deletion (the control) both versions stay. By reading, a folded message is also reported without the edit that it shows.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `Evidence.versionsOf` takes `room.editsOf`, which has only accepted edits (`Amendments.outcomeOf`).

**Fix to try.** Take the last three of the author's placed edits from `Relation.AMENDMENT`, whatever their verdict. The loop below it already filters by `getsHidden`.
