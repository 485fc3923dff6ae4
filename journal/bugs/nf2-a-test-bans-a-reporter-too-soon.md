# nf2. A test banned a reporter before her report's text had been sent

- **Status:** fixed
- **Found by:** continuous integration, once
- **Test:** `ReportsIT.aReportThatNobodyHasOpenedOutlastsItsReportersBan`
- **Cost:** none

**How it showed.** The organiser's card said "Its text has not come yet, or was withdrawn" for three minutes.

**Cause.** The test was wrong. A report is a room, its invitations and then its text, in separate requests. The test banned the reporter as soon as the invitation had arrived. On a busy machine her page had not yet sent the text, and a banned badge sends nothing more, so the card was right. With her page's sends blocked, the old test fails with the very same three screens.

**Fix.** The test waits until her text is marked as having left, and then bans her. Its assertions are unchanged.

**A lead from reading.** The card asks for a banned reporter's text once each time that it is shown. A text that reaches the organiser's host after the ban therefore shows only when the list is opened again.
