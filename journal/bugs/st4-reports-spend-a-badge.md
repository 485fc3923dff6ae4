# st4. Reporting 17 messages ended the reporter's badge

- **Status:** fixed
- **Found by:** an outside test of crowds and sizes
- **Test:** `ReportTest.manyReportsToManyOrganisersLeaveTheReporterHerVoice`
- **Cost:** someone who has used half of her allowance reports to four organisers at first, and not to all

**How it showed.** A venue had 40 organisers. After 17 reports and 92 short messages, the victim could write nothing more.

**Cause.** Each report is a room, with an invitation of about 7 kB for each organiser.

**Fix.** A report goes to all the staff while that leaves half of an attendee's share. After that it goes to four, first those who have signed in. Whoever takes it invites the others, from an organiser's larger allowance. Further reports thus cost about a tenth, but they are not free.

**What was weighed.** Further reports could go into her first room. The queue has one status for each room, so a new report could then hide under "Done".
