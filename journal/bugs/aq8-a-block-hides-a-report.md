# aq8. An organiser's block hid a report

- **Status:** fixed
- **Found by:** an outside test of the app's screens
- **Test:** `ReportTest.anOrganiserWhoHasBlockedSomeoneStillGetsHerReportAndNothingElse`, `screening.test.ts`
- **Cost:** someone whom an organiser has blocked can reach her by a report

**How it showed.** An organiser had blocked Pia. Pia's report was marked "Reached the home server", and was in nobody's queue.

**Cause.** Both the node and the page left out the invitations and the talk of whoever is blocked, in any room.

**Fix.** For an organiser, a block counts for nothing in a report, in `RoomView` and in `Screening`.

**What is left.** Web Push still leaves out a blocked person, so a closed page hears of that report only when it is opened.
