# aq7. A reporter's ban from the venue took her report out of the queue

- **Status:** fixed
- **Found by:** an outside test of the app's screens
- **Test:** `ReportTest.aReportOutlastsItsReportersBanFromTheVenue`, `ReportsIT.aReportThatNobodyHasOpenedOutlastsItsReportersBan`
- **Cost:** a ban no longer clears a flood of reports. The staff mark each as done

**How it showed.** Quentin filed a report, and was then banned. One that was taken became a room of raw evidence, and one that was not lost its text.

**Cause.** A report is known by its room's name. The ban withdrew that name and his messages, and made his invitations lapse.

**Fix.** No verdict changes. `ReportRooms` finds the withdrawn name, and the node goes on showing it and the invitations. An organiser's card asks for his first messages, which a ban withdraws but does not erase.

**What was rejected.** A copy by the page that bans would miss a ban from another organiser, from the command line, or beyond a split. A ban's cut cannot keep talk, and changing that would change the room's rules.

**What is left.** An erasure removes the text of a report that nobody has taken. Its card stays.
