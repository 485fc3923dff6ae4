# xa3. A report's evidence lacks the edits of a withdrawn message

- **Status:** fixed
- **Found by:** an outside test of the core
- **Test:** `ReportTest.theEvidenceOfAWithdrawnMessageHasItsEditsAndIsOnlyForTheStaff`
- **Cost:** none

**What should hold.** A withdrawn message can still be reported, with its versions.

**How it showed.** Ben writes "hello", and edits it into a threat, in a private and in a public room. The evidence has 2 versions. He is banned from the venue. The victim's and the organiser's evidence now have only "hello". After a deletion (the control) both versions stay. By reading, a folded message is also reported without the edit that it shows.

It showed on real processes in two runs of two, and not with the trigger left out. What is marked "by reading" was not run.

**Cause.** `Evidence.versionsOf` takes `room.editsOf`, which has only accepted edits (`Amendments.outcomeOf`).

**Fix.** The evidence has the author's last three edits, whatever their verdict. The last accepted edit is always among them, so that rejected ones cannot crowd it out. Who is given hidden versions has not changed.

**What failed.** The first try gave the last three accepted edits and the last three of all. The app reads only five versions, so it could have dropped the latest.
